# Seed 1149: the oracle kept a dead hub's share after later caps

- **Found by** the simulator; a model analysed it. It was a false alarm.
- **Symptom:** "R10: hub-0 prunes to less than inf bytes without consent". One of four uncapped hubs was removed as dead. Two of
  the other three then got their first caps, which the three saved segments fitted. Later saves exceeded the new limit.
- **Cause:** a hub keeps a dead hub's share only if the removal would lower the limit. The oracle kept every share for ever.
- **Tried in the product:** recording each dead hub's cap in every later limit. The seed passed, but
  `test_lower_caps_do_not_count_a_dead_hub_beside_its_replacement` failed, as did the new test below, in which
  two uncapped hubs were lost before the first caps. Two infinite shares give no limit, and without one, full hubs stop saving.
- **Fix:** the oracle ends a share when the author of a later change had applied the removal, and every earlier or concurrent
  change, and still had the whole limit. That change then protects the same bytes. The manual now states the condition.
- **Tests:** `test_first_caps_set_a_limit_after_dead_removals_of_uncapped_hubs` in `tests/simulation/test_cap_limits.py` fails
  with the earlier oracle. Three new cases in `test_cap_oracle.py` show prunes that both oracles reject.
- **Cost:** none; the product is unchanged.
