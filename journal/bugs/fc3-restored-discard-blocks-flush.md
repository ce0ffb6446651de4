# FC3: a restored, discarded file was held, and blocked every agent's flush

- **Found by** a model tester, on real processes, in a retest of the fix for copied outbox files.
- **Symptom:** 91a5c58 queued a file. After an upgrade, a backup, a discard and a restore, every `flush` timed out.
- **Cause:** The file's modification time matched no publication, so it counted as a republication by any agent.
- **Fix:** The first start after the upgrade sets that time to the latest publication's, unless the site is recovering.
- **Test:** `tests/safety/test_discard_order.py::test_restore_deletes_a_discarded_file_that_an_earlier_release_queued`.
- **Cost:** One `utime` call for each queued file at the upgrade.
- **Open:** A backup from before the upgrade, or without modification times, still has this effect until the segment is
  discarded by ID. The file may be the only copy of a republication, so it is kept. That test's second case is an expected
  failure.
