# ES3: a downgraded site crashed with a traceback

- **Found by** a model tester, on real processes at `59b2c64`.
- **Symptom:** `91a5c58` raised a `ValidationError` on the data of an upgraded site.
- **Cause:** cursor rows gained three fields without a new format version.
- **Fix:** a site marks its database as version 3, which earlier releases refuse in one line. Hubs stay at 2. A separate
  table was considered, but an earlier release would leave it outdated for the next upgrade. The fixture is
  `version-3.zip`.
- **Test:**
  `tests/formats/test_stored_data.py::test_site_with_extended_cursor_rows_has_a_version_that_earlier_releases_refuse`.
- **Cost:** a site cannot be downgraded on the same database, even if no agent has opened.
