# RC5: a damaged npz directory dropped columns

- **Found by** a model tester, on real processes, after the fix for CL8.
- **Symptom:** after one flipped bit, `publish` saved 1 of 3 columns.
- **Cause:** the directory has no checksum, and a damaged length makes `zipfile` read later entries as a comment.
- **Fix:** an entry whose comment or extra field contains the start of another entry is refused.
- **Test:** `tests/segment/test_hidden_values.py::test_npz_with_a_damaged_directory_is_refused`.
