# K40: the runbook's commands duplicated a TOML key

- **Found by** a model that reviewed the documents and the source at 91a5c58.
- **Symptom:** If `storage_cap` or `prefetch_tasks` was set already, the node did not restart.
- **Cause:** The commands only appended a line.
- **Fix:** They first delete the key's line. A value that spans several lines must be edited manually.
- **Test:** `tests/docs/test_configuration_edits.py::test_existing_key_is_replaced`.
- **Cost:** None.
