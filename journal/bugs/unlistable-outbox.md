# Unlistable outbox: one directory stopped a site's start

- **Found by** a model, and shown by a test on real processes.
- **Symptom:** The site exited at its start, with an error that did not name the directory.
- **Cause:** `Outbox._load_entries` let the `DiskError` of any shard pass.
- **Fix:** The site starts, reports the shard as its `stall_reason`, and lists it again at each check of the outbox.
- **Test:** `tests/safety/test_unlistable_outbox.py::test_site_starts_with_an_unlistable_outbox_shard`.
- **Cost:** A file in that shard that has neither a record nor a row is unknown until the listing succeeds.
- **Open:** An unlistable `segments/publications` or `segments/discards` still stops the start, now with its name in the
  error. Without those records the site could upload a discarded segment, or delete a republished one. The expected
  failure is `test_site_starts_with_an_unlistable_record_directory`.
