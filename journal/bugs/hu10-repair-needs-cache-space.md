# HU10: repair of a replica that fits failed for lack of cache space

- **Found by** a model tester, on real processes at 91a5c58.
- **Symptom:** a hub that was rebuilt on a disk of the same size left 1 of 3 segments at one copy, or all 3 with a small
  cache file system.
- **Cause:** repair downloaded into the cache and then copied.
- **Fix:** it downloads to the replica volume, and copies from the cache only what is there already.
- **Test:** `tests/simulation/test_single_copies.py::test_repair_needs_no_cache_space`.
- **Cost:** a client's request during the download fetches the segment a second time.
