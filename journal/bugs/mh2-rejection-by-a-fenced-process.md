# MH2: A fenced process's rejection at a rolled-back site outlasted the recovery

- **Found by:** a model tester, on real processes. A model wrote the fix.
- **Symptom:** a process was replaced or removed after a snapshot, and called `reject` at the rolled-back, offline site. Its successor
  never got that segment.
- **Cause:** the recovery united the disk's rejections with the report's, and nothing recorded who had made them.
- **Fix:** before the rollback check, the session records which process rejects each segment, and later opens inherit that. The
  recovery drops the rejections of those that the report lists as replaced or removed. The report has their earlier ones.
  Refusing `reject` before the check would also refuse the rightful owner at every offline start.
- **Test:** `tests/safety/test_unchecked_rejections.py`.
- **Cost:** an optional value in a cursor's session, `rejecter_ids`, until the first pull or open after the check.

## Still open

A successor that loads a checkpoint before the check gets the site's rejections in its own cursor. If it is still running after the
recovery, it presents them again. `tests/safety/test_unchecked_fence.py` shows that. Omitting other processes' rejections from
that cursor was not coded: by reading, a disk loss would then undo rightful ones despite a later checkpoint.
Also by reading, a rejection remains if its process is too old for the report's 16 fenced sessions.

**Closed in 0.3.0** by [tickets and majority starts](../tickets.md), which replaced the code described here.
