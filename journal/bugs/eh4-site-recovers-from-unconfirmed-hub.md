# EH4: A site recovered from a rolled-back hub

- **Found by:** a model tester, on real processes.
- **Symptom:** the rebuilt site delivered a pruned segment and omitted a saved one. `prune ID --dry-run` showed the
  pruned segment as listed.
- **Cause:** the recovery skipped one hub although another was unconfirmed. Look-ups ignored the rollback check.
- **Fix:** a site skips a hub only if every other was confirmed in its latest completed sync. `prune ID --dry-run` exits
  with 1 at an unconfirmed hub. Without `--dry-run` it prunes exactly the given IDs, so it still works; its preview can
  be out of date (K7).
- **Test:** `tests/simulation/test_unconfirmed_hubs.py::test_rebuilt_site_skips_no_hub_while_another_is_unconfirmed`.
- **Cost:** if one hub is down and another has restarted since, a recovering site waits until the first answers or is
  removed. `test_site_skips_a_hub_that_has_synced_since_the_removal` required the opposite, in a state that no running
  node can tell from this bug's, and was changed.
