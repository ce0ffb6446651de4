# MH5: a recall by time misses an interrupted upload that the site repeated (open)

- **Found by** a model tester, on real processes at `7aca7bf`, in a retest of [LH5](lh5-past-range-misses-uploads.md).
- **Symptom:** a site retried 4 uploads for 25 s between the time T and its suspension. `prune --site S --until T` exited
  with 0, and all 4 were listed after `site resume`.
- **Cause:** each retry replaces the replica's file, so its modification time is that of the latest arrival.
- **Attempts:** naming every unlisted upload loses segments ([KO5](ko5-recall-by-time-names-later-uploads.md)), and naming
  none is LH5. This remainder is kept because it deletes nothing, and `outbox discard` prints the IDs.
- **Not tried:** carrying the old file's time over to its replacement, which adds a step to the durable write.
- **Test:** `tests/known_issues/test_retried_uploads.py`, an expected failure.
