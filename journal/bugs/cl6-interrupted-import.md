# CL6: an interrupted import mixed the columns of two segments

- **Found by** a model tester, on real processes at 91a5c58.
- **Symptom:** 29 of 603 interrupts left new observations beside old actions.
- **Cause:** NumPy runs signal handlers while it converts a list of indices, between two writes that had to be atomic.
- **Fix:** The writes take index arrays.
- **Test:** `tests/adapters/test_stable_baselines3_origins.py::test_interrupted_import_mixes_no_columns`.
