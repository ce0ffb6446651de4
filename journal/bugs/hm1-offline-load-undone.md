# HM1: a recovery undid a load at a rolled-back, offline site

- **Found by** a model tester, on real processes.
- **Symptom:** `rewind()` or `load_state_dict()` returned at a rolled-back site that reached no hub, and the process ended.
  After the recovery, the next process pulled 0 of 6. For `rewind()`, the [offline answer](offline-rewind.md) had caused it.
- **Cause:** the merge kept the mirrored cursor, whose revision was higher, although the load was later.
- **Fix:** the disk's cursor wins if its session presented a checkpoint before the rollback check, and owns the name.
- **Test:** `tests/simulation/test_session_reopening.py::test_offline_load_at_a_rolled_back_site_outlasts_its_process`.
- **Second fix:** only the session recorded the load, so another open without a checkpoint erased it. Such an open now keeps
  the loading session, and the recovery judges that one, with only the sessions that preceded it. So a load by a fenced
  process, or from before the snapshot, still loses (`test_offline_load_from_before_a_snapshot_undoes_no_later_commit`).
- **Cost:** one optional field in a stored session.

[LS2](ls2-restart-undoes-offline-load.md) is what remains open.

The offline `rewind()` stays, because without it the README's loop cannot publish after any offline restart.
