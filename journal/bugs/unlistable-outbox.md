# Unlistable outbox: one directory stopped a site's start

- **Found by** a model, and shown by a test on real processes.
- **Symptom:** The site exited at its start, with an error that did not name the directory.
- **Cause:** `Outbox._load_entries` let the `DiskError` of any shard pass.
- **Fix:** The site starts, reports the shard as its `stall_reason`, and lists it again at each check of the outbox.
- **Test:** `tests/safety/test_unlistable_outbox.py::test_site_starts_with_an_unlistable_outbox_shard`.
- **Cost:** A file in that shard that has neither a record nor a row is unknown until the listing succeeds.

## The directories of the records

- **Symptom:** An unlistable `segments/publications` or `segments/discards` still stopped the start.
- **Fix:** The site starts without loading its outbox, and retries at each check. Without those records it could upload a
  discarded segment, or delete a republished one, so until then it refuses every request that depends on the outbox.
- **Test:** `test_site_starts_with_an_unlistable_record_directory`, in the same file.
- **Cost:** Meanwhile, the status shows an empty outbox beside the `stall_reason`, and a recovery does not finish.
