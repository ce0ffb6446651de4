# OT12: `verify` misses damage to a cached catalog page (open)

- **Found by:** a model tester, on real processes at `91a5c58`.
- **Symptom:** after one byte of an add is altered in a running hub's `catalog.db`, `verify` exits with 0. The hub's
  next start discards the catalog.
- **Cause:** by reading, the audit gets its pages from SQLite's cache, and nothing reads the catalog from the disk.
- **Suggested fix, not tried:** check the pages' checksums from the disk during an audit, as the scrub does for
  replicas.
- **Test:** `tests/known_issues/test_catalog_damage.py::test_audit_detects_a_damaged_page_that_the_hub_has_cached`,
  expected to fail.
