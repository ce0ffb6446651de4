# Copied outbox file: an earlier discard deleted a republished segment

- **Found by** a model developer, as a limit of the [order of discards](../discard-order.md), and shown in the simulator.
- **Symptom:** A republished file was deleted if it was copied, without its record, into a backup from before the discard.
- **Cause:** The site took any file for that of the publications whose records it found.
- **Fix:** A publication sets its file's modification time to the time in its record. A stored discard deletes only a file
  whose time matches a discarded record. Any other file gets a record of unknown order, and is held.
- **Test:** `tests/safety/test_discard_order.py::test_republished_file_that_is_copied_without_its_record_is_held`.
- **Cost:** One `utime` call for each publication, not timed. After a copy that drops modification times, a discarded
  segment is held instead of deleted, and needs another discard.

## Times that are truncated to seconds

- **Symptom:** `tar` truncates times, so the file of a republication within the same second matched the discarded record.
- **Fix:** A file's second is a multiple of 4, plus 2 if its publication may follow a discard. A truncated time matches
  only a multiple of 4, whatever the clock did.
- **Not chosen:** To hold every file with a truncated time would block `flush` after each restore from `tar` (FC3).
- **Test:** `test_times_that_tar_truncates_distinguish_publications_within_one_second`, in the same file.
- **Cost:** Modification times are up to 6 s ahead. After a restore from `tar`, a discarded file is held instead of deleted
  if it followed another discard, or was published before the site's rollback check.
