# Seed 1149: the oracle kept a dead hub's share after later caps

- **Found by** the simulator; a model analysed it. It was a false alarm.
- **Symptom:** "R10: hub-0 prunes to less than inf bytes without consent". One of four uncapped hubs was removed as dead. Two of
  the other three then got their first caps, which the three saved segments fitted. Later saves exceeded the new limit.
- **Cause:** a hub keeps a dead hub's share only if the removal would lower the limit. The oracle kept every share for ever.
- **Tried in the product:** recording each dead hub's cap in every later limit. The seed passed, but
  `test_lower_caps_do_not_count_a_dead_hub_beside_its_replacement` failed, as did the new test below, in which
  two uncapped hubs were lost before the first caps. Two infinite shares give no limit, and without one, full hubs stop saving.
- **Fix:** the oracle ends a share when the author of a later change has applied the removal and still has the whole limit. The
  segments must still fit any lower limit. The manual now states the condition. Seed 1569 had the same cause.
- **Failed attempt:** also requiring that this author knew every concurrent change. A model reviewer showed (LH3) that the check ran on
  one hub's partial view, and so did not hold. It was removed: in the product, a reduction that is concurrent with a harmless removal
  and a later change acts as if it came after both. The earlier oracle rejected that, and this one accepts it if the segments fit.
- **Tests:** `test_first_caps_set_a_limit_after_dead_removals_of_uncapped_hubs` in `tests/simulation/test_cap_limits.py` fails
  with the earlier oracle. Four new cases in `test_cap_oracle.py` show prunes that the oracle still rejects.
- **Cost:** none; the product is unchanged.
