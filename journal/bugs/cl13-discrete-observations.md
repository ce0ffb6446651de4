# CL13: discrete observations outside their space were imported

- **Found by** a model tester, on real processes at 91a5c58.
- **Symptom:** `learn` later raised an error that named no segment.
- **Cause:** Only `Discrete` actions were checked.
- **Fix:** Every column of a `Discrete` or `MultiDiscrete` space is checked.
- **Test:** `tests/adapters/test_stable_baselines3_origins.py::test_discrete_observation_outside_its_space_is_refused`.
