# HU11: A full hub could not rebuild a damaged catalog

- **Found by:** a model tester, on real processes at `91a5c58`.
- **Symptom:** with a damaged catalog of 110 MB on a full disk, the hub was not ready after 180 s.
- **Cause:** `damaged.db` kept the space that the new catalog needed, and the reserves are only 88 MiB.
- **Fix:** a catalog write that fails on a full disk deletes `damaged.db`. Since the [salvage](../catalog-salvage.md), it does so only while
  no other hub is recovering.
- **Cost:** on a full disk, the damaged file does not remain for diagnosis.
- **Test:** `tests/network/test_full_disk.py::test_full_hub_rebuilds_a_damaged_catalog`.
