# RH4: a stalled cache disk stopped repair

- **Found by** a model tester, on real processes at d65e974.
- **Symptom:** With one hub's `data/cache` frozen, all checks passed, and 12 of 39 segments had one copy 90 s after a
  removal.
- **Cause:** Every new replica waited for the cache's outstanding deletions, and the stall detection omitted the cache.
- **Fix:** A stalled cache counts as a stalled disk. A write to another disk waits for the cache only if that must
  evict.
- **Test:** `tests/simulation/test_unwritable_volumes.py::test_stalled_cache_disk_fails_the_checks` and the next one.
- **Cost:** Repair avoids a hub whose cache is stalled.
