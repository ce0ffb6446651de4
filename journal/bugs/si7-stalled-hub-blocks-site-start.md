# SI7, HU4: One hub's stalled disk blocks every site's start

- **Found by:** two model testers, on real processes at `91a5c58`.
- **Symptom:** while one hub's `fsync` hung, a restarted site neither saved nor delivered.
- **Cause:** the rollback check and the recoveries waited without a limit for every hub that answered polls. Storing a
  state needs a write.
- **Fix:** that wait ends after 5 s. Safety rests on the number of answers instead; see [the
  design](../rollback-witnesses.md).
- **Test:** `tests/simulation/test_rollback_witnesses.py::test_nodes_start_while_the_disk_of_one_hub_is_stalled`.
- **Cost:** a late answer can cause a second recovery.
