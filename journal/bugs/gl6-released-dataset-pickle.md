# GL6: a `ReplayDataset` that 0.1.0 pickled cannot be iterated

- **Found by** a model tester, on real processes at `ca78697`.
- **Symptom:** `AttributeError: _parent_rank`.
- **Cause:** the attribute was added after 0.1.0.
- **Not changed:** neither release documents a dataset's pickle as a stored format. A `DataLoader` pickles it only for
  workers of the same version, and it holds no state beyond its arguments, so a program can construct it again.
- **Test:** an expected failure in `tests/known_issues/test_learning_loop.py`.
