# CL12: NumPy strings raised `TypeError` in calls

- **Found by** a model tester, on real processes at 91a5c58.
- **Symptom:** `Agent`, `get_segment`, `find_excluded` and `reject` failed for a value from `Generator.choice`.
- **Cause:** The message encoder accepts no `str` subclass.
- **Fix:** The encoder converts them. Converting them in each call, the first fix, missed four (RC10).
- **Test:** `tests/learning/test_string_subclasses.py::test_calls_accept_numpy_strings`.
