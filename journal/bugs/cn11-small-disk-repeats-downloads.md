# CN11: A disk smaller than the cache repeats downloads

- **Found by:** a model tester, on real processes at `91a5c58`.
- **Symptom:** with about 25 MB free for the cache, a pull of 60 segments of 4 MB downloaded 5.2 and 5.5 times their
  size.
- **Cause:** `site/pull_scan.py` sizes its lookahead by `cache_size`, whereas `store/cache.py` evicts by free space.
- **Fix:** the lookahead is limited by the space that the cache can obtain.
- **Cost:** fewer concurrent downloads on a nearly full disk.
- **Test:**
  `tests/simulation/test_pull_scheduling.py::test_backlog_is_downloaded_once_on_a_disk_smaller_than_cache_size`.
