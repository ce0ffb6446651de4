# JS3: an export that was published as sequences kept most of its rows after the prune

- **Found by** a model tester, on real processes.
- **Symptom:** after `column.reshape(2, 4, ...)` was published and pruned, `remove_pruned` kept 6 of the 8 rows.
- **Cause:** `record_publication` marked only the exported row at which each published row begins.
- **Fix:** it follows every axis whose stride spans exported rows.
- **Test:** `tests/learning/test_array_origins.py`.
