# GL6: a `ReplayDataset` that 0.1.0 pickled cannot be iterated

- **Found by** a model tester, on real processes at `ca78697`.
- **Symptom:** `AttributeError: _parent_rank`.
- **Cause:** the attribute was added after 0.1.0.
- **Fix:** attributes that a release added have defaults on the class.
- **Test:** `tests/adapters/test_torch_loading.py`.
