# DC4: a restart forgot the hold of a discard that was refused on a full disk

- **Found by** a model tester, on real processes at 9e916e8.
- **Symptom:** `outbox list` said "It is held". After space was freed and the site restarted, another site got the segment.
- **Cause:** `store_discards` suppressed `StorageFullError`, and never retried.
- **Fix:** Discards whose files cannot be written go into the database, which has a reserve. The site retries the files
  every 5 s. If the database is full too, the command gets that error.
- **Test:** `tests/safety/test_discard_order.py::test_refused_discard_on_a_full_disk_survives_a_restart`.
- **Cost:** A new database key, `unwritten_discards`. The format version is unchanged.
