# RC6: a Stable-Baselines3 buffer of an earlier release exported its imported rows

- **Found by** a model tester. The fix for CL15 had caused it.
- **Symptom:** an export that both releases refuse succeeded after the upgrade.
- **Cause:** the adapter no longer read the attribute in which they record the last import.
- **Fix:** its first use converts that attribute to origins.
- **Test:** `tests/adapters/test_stable_baselines3_origins.py::test_import_that_an_earlier_release_recorded_is_not_exported`.
