# SI12: An unchecked site reports a saved segment as lost

- **Found by:** a model tester, on real processes at `91a5c58`.
- **Symptom:** `wait()` and `flush()` raised `NotFoundError` for a saved segment until the rolled-back site reached a
  hub.
- **Cause:** receipts were answered from the unchecked disk.
- **Fix:** flushes and receipts wait for the check, except the receipts of publications to the running site process.
- **Test:** `tests/simulation/test_unchecked_site.py::test_saved_segment_stays_saved_before_the_start`.
- **Cost:** at a site that restarted offline, `flush()` times out even if nothing is queued, and `status` of an earlier
  receipt is unavailable.
