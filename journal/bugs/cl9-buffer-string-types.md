# CL9: a buffer checkpoint with a `str` subclass did not load

- **Found by** a model tester, on real processes at 91a5c58.
- **Symptom:** `torch.load(weights_only=True)` raised `UnpicklingError`.
- **Cause:** `add_arrays` stored its names unchanged.
- **Fix:** It stores plain strings, and refuses other types.
- **Test:** `tests/learning/test_string_subclasses.py::test_buffer_state_has_only_plain_strings`.
