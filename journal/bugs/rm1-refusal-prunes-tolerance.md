# RM1: an upload that was never saved pruned the tolerance

- **Found by** a model tester, on real processes. The second fix for RT14 had caused it.
- **Symptom:** two hubs of 10 MB held 9.2 MB. After the upgrade, a queued segment of 2 MB pruned 2 of 92, and stayed queued.
- **Cause:** every refusal suspended the tolerance, on which upgrades and lower caps rely.
- **Failed fix:** it was suspended only if the prune would admit the upload, and its sender has retried it after 2 s or more. A site
  retries only verified segments of its outbox.
  Two attempts 5 s apart then pruned without saving the segment.
- **Second failed fix:** that retry waited up to 10 s for the prune. An interrupted retry still pruned the tolerance. Dropping the
  retry condition was tried too: a single refused attempt then pruned 3 segments.
- **Fix:** the tolerance is never suspended. The retry is [saved above the cap](../storage-caps.md#space-for-an-upload), and only then counts.
- **Tests:** `tests/simulation/test_full_network.py`: `test_interrupted_retry_prunes_nothing_within_the_tolerance`,
  `test_abandoned_upload_prunes_nothing_within_the_tolerance` and `test_upload_above_the_limit_prunes_nothing_within_the_tolerance`.
- **Cost:** that of the overrun.
