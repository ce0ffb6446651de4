# SI3: A commit on an unchecked disk omits yielded segments

- **Found by:** a model tester, on real processes at `91a5c58`.
- **Symptom:** `state_dict()` and `commit()` at a rolled-back, offline site succeeded. The 20 segments came again.
- **Cause:** the reopen dropped the yielded IDs that the old catalog lacked, and the commit cleared them in the client.
- **Fix:** a reopen with yielded IDs waits for the rollback check. A session that the disk still holds can commit
  offline.
- **Test:** `tests/simulation/test_unchecked_site.py::test_commit_before_the_start_covers_yielded_segments`.
- **Cost:** none without a rollback.
