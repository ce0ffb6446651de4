# OT12: `verify` misses damage to a cached catalog page

- **Found by:** a model tester, on real processes at `91a5c58`.
- **Symptom:** after one byte of an add is altered in a running hub's `catalog.db`, `verify` exits with 0. The hub's
  next start discards the catalog.
- **Cause:** by reading, the audit gets its pages from SQLite's cache, and nothing reads the catalog from the disk.
- **Fix:** `verify` first sends `ScrubCatalog`, which reads every page of the file past SQLite's and the kernel's cache.
  A checkpoint precedes it, because after a power loss a torn page is harmless while the write-ahead log covers it. It
  uses SQLite's own descriptor, because closing another would release the POSIX locks.
- **Test:** `tests/network/test_catalog_scrub.py`.
- **Cost:** one checkpoint and one read of the catalog for each `verify`, which fails if a full disk prevents the
  checkpoint. Hubs of earlier releases skip the check.
