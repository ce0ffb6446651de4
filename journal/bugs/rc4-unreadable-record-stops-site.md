# RC4: one unreadable publication record kept the site from starting

- **Found by** a model tester, on real processes.
- **Symptom:** with EIO on a file in `segments/publications`, the site exited with 1 and named no path.
- **Cause:** `read_metadata` failed as a whole.
- **Fix:** such a file is logged and counts as empty. Only its name can justify a deletion, and that is still known.
- **Test:** `tests/store/test_read_errors.py::test_unreadable_metadata_file_keeps_its_name`.
- **Cost:** a segment with an earlier discard is then held, until it is published or discarded again.
