# CL8: `publish` saved scrambled arrays from a damaged npz file

- **Found by** a model tester, on real processes at 91a5c58.
- **Symptom:** One flipped bit in a member's shape gave `saved`, with 99.6% wrong values.
- **Cause:** NumPy stopped before the member's end, where `zipfile` checks the CRC.
- **Fix:** Each member must be read to its end. Reading members by name also keeps the keys `a` and `a.npy` apart.
- **Test:** `tests/segment/test_hidden_values.py::test_npz_member_with_a_damaged_shape_is_refused`.
