# DC11: `get_segment` raised `NotFoundError` for a saved segment

- **Found by** a model tester, on real processes at 9e916e8.
- **Symptom:** With a cache smaller than a segment, 10 of 720 calls directly after `wait()` failed.
- **Cause:** Until the add arrives, the site describes a segment from its file, which the cache had evicted.
- **Fix:** For a queued or saved publication, the site answers that it is unavailable, so the client retries until the add
  arrives.
- **Test:** `tests/safety/test_agent_requests.py::test_saved_segment_is_readable_if_it_is_evicted_before_its_add_arrives`.
- **Cost:** If the add never arrives, the call fails after its timeout instead of at once.
