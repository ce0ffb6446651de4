# DO8: `hub import` does not mention abandoned settings

- **Found by:** a model tester, on real processes. A model wrote the fix.
- **Symptom:** only two removed hubs stored a revocation and a schema policy. Their import exited with 0, and the
  revoked site received new segments.
- **Cause:** the import compared the disk's prunes with the network's, but not its settings.
- **Fix:** it exits with 1 and names each site reissue, access change, schema and policy on the disk that would override
  the network's value, until the operator repeats or replaces it. It applies none, because nothing authenticates the
  disk.
- **Test:** `tests/network/test_abandoned_records.py::test_import_fails_until_abandoned_changes_are_repeated`.
- **Cost:** none.
