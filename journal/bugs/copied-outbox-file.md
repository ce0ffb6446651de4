# Copied outbox file: an earlier discard deleted a republished segment

- **Found by** a model developer, as a limit of the [order of discards](../discard-order.md), and shown in the simulator.
- **Symptom:** A republished file was deleted if it was copied, without its record, into a backup from before the discard.
- **Cause:** The site took any file for that of the publications whose records it found.
- **Fix:** A publication sets its file's modification time to the time in its record. A stored discard deletes only a file
  whose time matches a discarded record. Any other file gets a record of unknown order, and is held.
- **Test:** `tests/safety/test_discard_order.py::test_republished_file_that_is_copied_without_its_record_is_held`.
- **Cost:** One `utime` call for each publication, not timed. After a copy that drops modification times, a discarded
  segment is held instead of deleted, and needs another discard.
- **Limit:** By reading: `tar` truncates times to seconds, so such a copy cannot distinguish two publications within one
  second. The backup and the discard would both have to fall between them.
