# CL7: Stable-Baselines3 `remove_pruned` deleted the model's own rows

- **Found by** a model tester, on real processes at 91a5c58.
- **Symptom:** It deleted 101 of 5,000 own rows on FrozenLake.
- **Cause:** An equal digest counted as proof that an imported step had not been overwritten. Grid tasks repeat rows.
- **Fix:** the adapter wraps `add` of the library's buffer classes, which then forgets each step that it overwrites. `pos` cannot
  show a full cycle of the ring. Wrapping each instance was tried: `add` on a shallow copy then changed the original (RC12).
- **Test:** `tests/adapters/test_stable_baselines3_origins.py`: `test_shallow_copy_adds_to_itself`,
  `test_own_rows_stay_although_they_equal_the_imported_rows_that_they_replaced`.
- **Cost:** importing the adapter changes two classes of the library. A subclass that bypasses their `add` has only the digests.
