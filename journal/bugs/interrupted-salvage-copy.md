# A kill during the copy for a salvage hid the log's commits

- **Found by:** a model tester, by reading. A model reproduced it on real processes and wrote the fix.
- **Symptom:** two hubs with damaged logs were killed while they copied their catalogs. After their restart, both waited for the
  operator to accept a loss, although every record was readable.
- **Cause:** `damaged.pending` was written first. So the restart took the partial `damaged.db` for an earlier catalog, wrote the whole
  copy to `damaged-later.db`, which no salvage reads, and dropped the commit count. It then overwrote the log.
- **Fix:** the copy is written to `damaged-partial.db`. Only then is the salvage marked as pending, and the copy renamed.
- **Test:** `tests/network/test_catalog_salvage.py::test_hubs_salvage_their_logs_after_a_kill_during_the_copy`.
- **Cost:** two renames. A kill among the last steps [still needs the operator](../open-leads.md#reproduced-but-without-a-test).
