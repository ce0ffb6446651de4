# DC12: actions outside a `Box` and non-binary observations were imported

- **Found by** a model tester, on real processes at 9e916e8.
- **Symptom:** The action 10 entered a buffer for `Box(-1, 1)`.
- **Cause:** The fix of CL13 covered only `Discrete` and `MultiDiscrete`.
- **Fix:** `Box` actions, with a tolerance for the rounding of their scaling, and `MultiBinary` columns are checked. `Box`
  observations are not, because the library stores an environment's own without a check.
- **Test:** The last two of `tests/adapters/test_stable_baselines3_origins.py`.
- **Cost:** A publisher of unclipped actions must clip them.
