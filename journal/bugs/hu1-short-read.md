# HU1: a transient read error quarantined an intact only copy

- **Found by** a model tester, on real processes at 91a5c58.
- **Symptom:** one block returned EIO for 10 s. The replica or outbox file was quarantined, and the segment reported as lost.
- **Cause:** a buffered `pread` returns the bytes before a bad block without an error. Verification advanced by a whole
  block, so the hash differed.
- **Fix:** verification advances by the bytes read, so the next read raises. The cache also keeps a file that it cannot read,
  and a leaving hub no longer takes a failed `stat` for a missing file.
- **Test:** `tests/store/test_read_errors.py::test_bad_block_makes_a_file_unreadable_and_not_damaged`,
  `tests/simulation/test_single_copies.py::test_drain_waits_for_a_last_copy_in_an_inaccessible_directory`.
- **Cost:** a segment whose only file is an unreadable one in a hub's cache is reported as lacking copies, not as lost.
