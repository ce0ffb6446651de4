# CL7: Stable-Baselines3 `remove_pruned` deleted the model's own rows

- **Found by** a model tester, on real processes at 91a5c58.
- **Symptom:** It deleted 101 of 5,000 own rows on FrozenLake.
- **Cause:** An equal digest counted as proof that an imported step had not been overwritten. Grid tasks repeat rows.
- **Fix:** An import wraps the buffer's `add`, which then forgets each step that it overwrites. Inferring that from `pos` was
  rejected, because it cannot see a full cycle of the ring.
- **Test:**
  `tests/adapters/test_stable_baselines3_origins.py::test_own_rows_stay_although_they_equal_the_imported_rows_that_they_replaced`.
- **Cost:** Loading a buffer that was saved after an import needs replayhub.
