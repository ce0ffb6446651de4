# CN5: `publish` confused the npz keys `a` and `a.npy`

- **Found by** a model tester, on real processes at 91a5c58.
- **Symptom:** Both columns were saved with the values of `a`.
- **Cause:** NumPy's lookup by key is ambiguous.
- **Fix:** [Members are read by name](cl8-damaged-npz.md).
- **Test:** `tests/segment/test_hidden_values.py::test_npz_key_that_ends_in_npy_keeps_its_own_values`.
- **Cost:** None.
