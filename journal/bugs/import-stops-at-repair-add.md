# A repair add of an earlier release stopped `hub import`

- **Found by** a model tester, by reading the source.
- **Symptom:** the import ended with `UnavailableError` at a segment that the network did not list, and skipped all later ones.
- **Cause:** it used the disk's first add. If that named the agent `replayhub-repair`, the hub took the upload for a repair.
- **Fix:** it prefers an add that names a publisher. If there is only a repair add, it reports the segment and continues.
- **Test:** `tests/network/test_hub_import.py::test_repair_add_of_an_earlier_release_stops_nothing`.
- **Cost:** a segment that has only a repair add must be published again.
