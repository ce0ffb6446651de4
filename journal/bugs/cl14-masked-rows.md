# CL14: a list of masked rows was published with its hidden values

- **Found by** a model tester, on real processes at 91a5c58.
- **Symptom:** Another site received all masked values.
- **Cause:** Only the column itself was checked for a mask.
- **Fix:** Nested sequences are checked too.
- **Test:** `tests/segment/test_hidden_values.py::test_masked_rows_inside_a_sequence_are_refused`.
- **Cost:** A column that is a list is traversed once more.
