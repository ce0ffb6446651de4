# JS2: a repeated recovery count fenced the only running process

- **Found by** a model tester, on real processes. [The fix of HA1](ha1-second-restore-fences-owner.md) caused it. A model
  wrote this fix.
- **Symptom:** after a recovery, a backup, a reissue and a rebuild, a restore of the backup fenced the only live process.
- **Cause:** the site took equal values of `recovery_count` as proof that no recovery had followed the backup. A rebuild
  restarts the count if no valid report has it.
- **Fix:** the report must also have a disk generation with which a process of the restored disk has started.
- **Failed attempt:** continuing the count from a void report. It passed the simulated test, but not the real processes:
  there, the site had never reported the backup's count.
- **Test:** `tests/safety/test_fenced_agents.py::test_restore_from_before_a_reissue_and_rebuild_does_not_fence_the_owner`.
- **Cost:** none beyond [HA6](ha6-restart-forgets-open.md), which already covers a recovery since the snapshot.
