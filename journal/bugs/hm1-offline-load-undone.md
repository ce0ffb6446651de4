# HM1: a recovery undid a load at a rolled-back, offline site (partly open)

- **Found by** a model tester, on real processes.
- **Symptom:** `rewind()` or `load_state_dict()` returned at a rolled-back site that reached no hub, and the process ended.
  After the recovery, the next process pulled 0 of 6. For `rewind()`, the [offline answer](offline-rewind.md) had caused it.
- **Cause:** the merge kept the mirrored cursor, whose revision was higher, although the load was later.
- **Fix:** the disk's cursor wins if its session presented a checkpoint before the rollback check, and owns the name.
- **Test:** `tests/simulation/test_session_reopening.py::test_offline_load_at_a_rolled_back_site_outlasts_its_process`.
- **Cost:** none in format or protocol.

## Still open

Only the session records the load. If another process opens the name before the recovery, and loads nothing, the mirrored
cursor wins again. The cursor itself would have to record the load, which was not attempted. The offline `rewind()` stays,
because without it the README's loop cannot publish after any offline restart.
