# A full hub refused a prune now and then

- **Found by** a model developer, from a failure of `test_full_hub_refuses_uploads_and_still_syncs_and_prunes` on a
  loaded machine. It repeated in 1 of 11 runs.
- **Symptom:** the prune failed with "The disk that holds the catalog is full", although the reserve had space.
- **Cause:** the first write that needs a new block fails, and only that failure releases a part of the reserve. Syncs
  are repeated, but `replayhub prune` sends a change once.
- **Fix:** a hub repeats the record of a prune once after that error. The failed write was rolled back. The test that
  showed the bug is unchanged.
- **Not chosen:** repeating the whole group commit in `Database`, which would need every operation to be free of effects
  outside its transaction. So a change of a setting can still get that error once, and must be repeated.
- **Test:** `tests/simulation/test_stalled_catalog.py::test_prune_succeeds_if_it_is_the_write_that_releases_the_reserve`.
- **Cost:** a second failed write if the reserve is used up.
