# DO1: The limit falls after `91a5c58` removes a capped hub as dead

- **Found by:** a model tester, on real processes. A model wrote the fix.
- **Symptom:** one of four hubs of 2 MB was upgraded and died, and a hub of `91a5c58` removed it. After the other
  upgrades the limit fell from 2.7 to 1.8 MB, and 25 or 26 of 80 segments were pruned.
- **Cause:** the earlier release set the dead hub's `CapConsent` to 0, which this release took for a drain.
- **Fix:** that of [RL1](rl1-released-dead-removal.md), which no longer reads `CapConsent`. In a rerun on real
  processes, the limit stayed at 2.7 MB and nothing was pruned. Hubs of `91a5c58` still use the lower limit until their
  own upgrade.
- **Test:** `tests/simulation/test_cap_limits.py::test_limit_stays_after_the_previous_release_adopts_a_dead_removal`.
- **Cost:** that of RL1.
