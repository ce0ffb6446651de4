# RS3: A publication that cannot fit on the disk empties the site's cache (open)

- **Found by:** a model tester, on real processes at `ca3015c` and `91a5c58`.
- **Symptom:** on a disk of 200 MiB, a publication of 160 MB raised `OutboxFullError`, and 0 of 10 cached segments
  remained.
- **Cause:** the fix for AC4 checks only the segment limit and `outbox_size` before `site/outbox.py` reclaims space.
- **Suggested fix, not tried:** first refuse a size above the spare space plus the cache's bytes on that disk.
- **Test:** `tests/known_issues/test_refused_publication.py::test_publication_larger_than_the_disk_evicts_nothing`,
  expected to fail.
