# FC3: a restored, discarded file was held, and blocked every agent's flush

- **Found by** a model tester, on real processes, in a retest of the fix for copied outbox files.
- **Symptom:** 91a5c58 queued a file. After an upgrade, a backup, a discard and a restore, every `flush` timed out.
- **Cause:** The file's modification time matched no publication, so it counted as a republication by any agent.
- **Fix:** The first start after the upgrade sets that time to the latest publication's, unless the site is recovering.
- **Test:** `tests/safety/test_discard_order.py::test_restore_deletes_a_discarded_file_that_an_earlier_release_queued`.
- **Cost:** One `utime` call for each queued file at the upgrade.

## Given up

A backup without modification times still has this effect until the segment is discarded by ID. Two histories then leave
the same disk and the same reports at the hubs:

1. Publish, back up, discard, restore.
2. Publish, back up, discard, publish again under any name, copy that file into the backup, restore.

The file's name and bytes are its content, so they are equal in both. In the second, it is the only copy of an acknowledged
publication: the site must not delete it, and that name's `flush` must not succeed. In the first, the site must not upload
it. So it can only hold the file and report it. That test's second case is the expected failure.

A backup from before the upgrade has the effect too, because the upgrade changed the time that it preserves. A discard
could name the original time as well. That was not tried; it would take two of the 10,000 discards for each such file.
