# Repeating a removal with `--allow-shrink` did nothing

- **Found by:** A model tester.
- **Symptom:** The command exited with 0, the limit stayed, and saving stopped.
- **Cause:** The command sent no request for a hub that was already removed.
- **Fix:** With the flag, it does.
- **Test:** `tests/network/test_cap_safety.py::test_repeated_removal_with_allow_shrink_lowers_the_limit`.
- **Cost:** None.
