# CN11: A disk smaller than the cache repeats downloads (open)

- **Found by:** a model tester, on real processes at `91a5c58`.
- **Symptom:** with about 25 MB free for the cache, a pull of 60 segments of 4 MB downloaded 5.2 and 5.5 times their
  size.
- **Cause:** `site/pull_scan.py` sizes its lookahead by `cache_size`, whereas `store/cache.py` evicts by free space.
- **Suggested fix, not tried:** limit the lookahead by the space that the cache can obtain.
- **Test:**
  `tests/known_issues/test_pull_scheduling.py::test_backlog_is_downloaded_once_on_a_disk_smaller_than_cache_size`,
  expected to fail.
