# KC4: some invalid arguments raised bare errors

- **Found by** a model tester, at `0fd341e`.
- **Symptom:** `pull(tasks=5)`, `Agent(name, None)`, `seed=-1`, `end_columns=None`, and `add_arrays` or `add_segment` with
  the wrong type raised `TypeError`, `ValueError` or `AttributeError`.
  A model retester added `start=np.array([1, 2])`, `flush(10**400)` and `remove_pruned(reader)`.
- **Cause:** no validation.
- **Fix:** each raises `InvalidRequestError` and names the parameter.
- **Test:** `tests/learning/test_invalid_arguments.py`.
- **Cost:** none.
