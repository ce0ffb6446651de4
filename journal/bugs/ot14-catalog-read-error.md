# OT14: one failed read discarded an intact catalog

- **Found by** a model tester, on real processes with an injected EIO.
- **Symptom:** one failed read of `catalog.db`, its log or the upgrade's `migrating.db` moved the catalog to `damaged.db`.
- **Cause:** every read error and short read counted as damage, and the migration blamed the original for its copy's errors.
- **Fix:** short reads continue, and a failed one is retried for 2 s. A page that stays unreadable still starts a recovery,
  because the node cannot run without it. A fault of the copy ends the start and keeps the catalog. Damage in a catalog of
  format 1 must show twice; the first attempt must not checkpoint on close, or the second would accept a foreign log.
- **Test:** `tests/catalog/test_page_checksums.py::test_transient_read_fault_is_no_damage`,
  `tests/formats/test_catalog_migration.py::test_unreadable_scratch_file_is_no_damage_of_the_catalog`.
- **Cost:** a failing read blocks the node for up to 2 s.
