# JH3: Hubs that are restored over a later log wait for the operator

- **Found by:** a model tester, on real processes. A model wrote the fix.
- **Symptom:** two of three killed hubs were restored by `rsync -a` without `--delete`, and stayed `recovering`.
- **Cause:** the backup of a stopped hub has no log, so the later log remained. The hub took the pair for a damaged catalog, and
  [the salvage](../catalog-salvage.md) could not verify it.
- **Fix:** a hub deletes a log that does not continue its database file, if `marker` is not valid, and the file alone matches its
  checksum, names this hub and has exactly the count in `identity`. The directory then equals the backup. Every other mismatch is
  still damage.
- **Test:** `test_later_log_is_deleted_only_after_a_complete_restore` in `tests/network/test_catalog_salvage.py`.
- **Cost:** records that are only in that log are not salvaged, as after the runbook's restore.
