# CL19: an observation key with a slash could not be exported

- **Found by** a model tester, on real processes at 91a5c58.
- **Symptom:** `walker/position` trained, but its export was refused.
- **Cause:** The adapter validated the library's keys as users' column names.
- **Fix:** The slash is escaped as `%2F`. Nesting, the first fix, failed for `/camera/image` (RC11).
- **Test:** `tests/adapters/test_stable_baselines3_origins.py::test_observation_key_with_a_slash_round_trips`.
