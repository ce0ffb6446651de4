# RT15: a drain counted a cache on another file system as space

**Found by** a model tester.

**Symptom.** A drain of 11 MB onto file systems of 10 MB was accepted. It neither finished nor cancelled, and saving stopped.

**Cause.** The space check added each hub's cache to its free space, wherever the cache was.

**Fix.** A hub reports `reclaimable_cache_bytes`, which is 0 for a cache on another file system.

**Test.** `tests/simulation/test_removal_evidence.py::test_drain_counts_a_cache_as_space_only_on_the_disk_of_the_replicas`.

**Cost.** One more field in a hub's status. The cache of a hub that is not upgraded does not count as space.
