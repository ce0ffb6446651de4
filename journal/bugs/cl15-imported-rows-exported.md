# CL15: imported rows were exported again

- **Found by** a model tester, on real processes at 91a5c58.
- **Symptom:** After `remove_pruned` removed the last import, an export returned an earlier import of plain arrays.
- **Cause:** Only the last import of plain arrays was remembered.
- **Fix:** Every imported step has an origin, which both the export and the removal use.
- **Test:**
  `tests/adapters/test_stable_baselines3_origins.py::test_imported_arrays_are_not_exported_after_a_later_import_is_removed`.
- **Cost:** Imports of plain arrays hash each step too.
