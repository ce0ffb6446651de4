# RH1: an import succeeded without the disk's catalog

- **Found by** a model tester, on real processes at d65e974.
- **Symptom:** With a damaged catalog and no unlisted file, `hub import` exited with 0, and 3 segments that the disk had
  pruned stayed listed.
- **Cause:** Errors of the catalog were suppressed, and only an unlisted file revealed them.
- **Fix:** Every failed read of that catalog is an error under its path, with the cause.
- **Test:** `tests/network/test_hub_import.py::test_unreadable_catalog_is_an_error_even_without_an_unlisted_file`.
- **Cost:** The import of such a disk never exits with 0, although it uploads the listed segments.
