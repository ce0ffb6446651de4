# RC7: a repeat failed on a full cache disk

- **Found by** a model tester, on real processes.
- **Symptom:** it raised `StorageFullError` while new segments were saved.
- **Cause:** the fix of CL10 wrote a repeat to the cache.
- **Fix:** that fix is undone.
- **Test:** `tests/simulation/test_repeated_publications.py::test_repeat_needs_no_space_in_the_cache`.
- **Cost:** CL10 is open again.
