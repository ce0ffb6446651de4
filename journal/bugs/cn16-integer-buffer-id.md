# CN16: a buffer refused its own checkpoint

- **Found by** a model tester, on real processes at 91a5c58.
- **Symptom:** After `add_arrays` with an integer ID, `load_state_dict` raised `InvalidCheckpointError`.
- **Cause:** `add_arrays` validated no ID, task or site.
- **Fix:** It refuses any that is not a string.
- **Test:** `tests/learning/test_string_subclasses.py::test_buffer_refuses_an_id_that_its_checkpoint_cannot_hold`.
- **Cost:** A caller must convert integer IDs with `str`.
