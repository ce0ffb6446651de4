# HU6: an unreadable first page of the catalog stopped the hub at every start

- **Found by** a model tester, on real processes at 91a5c58.
- **Symptom:** exit status 1 with "Input/output error", also with `--rebuild`.
- **Cause:** the migration read the header outside the code that handles unreadable pages.
- **Fix:** it uses the same read as every other page, so the hub moves the file aside and recovers.
- **Test:** `tests/formats/test_catalog_migration.py::test_header_that_stays_unreadable_starts_a_recovery`.
- **Cost:** none known.
