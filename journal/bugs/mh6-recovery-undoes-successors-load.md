# MH6: A recovery undoes the offline load of a removed agent's successor

- **Found by:** a model tester, on real processes. A second one reproduced it.
- **Symptom:** an agent was removed after a snapshot, and its name was not opened again. At the rolled-back, offline site, a new
  process loaded a checkpoint and ended. After the recovery, the next process got the checkpoint's segments again, with
  `redelivered` set. A process that kept running was not affected, because it presents its checkpoint again.
- **Cause, by reading:** the report lists the name as removed, so `_drop_inherited_progress` in `site/cursor_merge.py` empties
  `committed`. It does not check whether the successor has loaded that cursor.
- **Test:** `tests/safety/test_unchecked_fence.py`, an expected failure.

No fix was attempted. Nothing is withheld, and loading the checkpoint after the recovery restores the cursor.

**Closed in 0.3.0** by [tickets and majority starts](../tickets.md), which replaced the code described here.
