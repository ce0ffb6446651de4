# One failing completion cancelled those of other interrupted uploads

- **Found by** a model developer, by reading the source.
- **Symptom:** with an injected failure for one of four uploads in a batch, the other three stayed unlisted until a later check.
- **Cause:** the first exception cancelled the batch.
- **Fix:** each completion logs its own failure. Its replica stays due, so it is retried.
- **Test:** `tests/simulation/test_upload_completion.py::test_failed_completion_cancels_no_other_of_its_batch`.
- **Cost:** one warning for each failed attempt.
