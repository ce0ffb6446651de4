# RS3: A publication that cannot fit on the disk emptied the site's cache

- **Found by:** a model tester, on real processes at `ca3015c` and `91a5c58`.
- **Symptom:** on a disk of 200 MiB, a publication of 160 MB raised `OutboxFullError`, and 0 of 10 cached segments
  remained.
- **Cause:** the fix for AC4 checks only the segment limit and `outbox_size` before `site/outbox.py` reclaims space.
- **Fix:** the cache evicts for a publication only if its size is at most the spare space plus the cache's bytes.
- **Test:** `tests/simulation/test_refused_publication.py::test_publication_larger_than_the_disk_evicts_nothing`.
- **Cost:** none.
