# A `ReplayBuffer` that 0.1.0 had pickled did not load

- **Found by** a model reviewer.
- **Symptom:** `pickle.load` raised `AttributeError` for `_Stratum`.
- **Cause:** A pickle names private classes, and 91a5c58 replaced them.
- **Fix:** Both names remain as empty classes, and `__setstate__` adds their rows to a new buffer in their order.
- **Test:** `tests/formats/test_pickled_buffers.py`, on pickles that each release wrote. That of 91a5c58 loaded before too.
- **Cost:** Loading such a pickle holds its rows twice.
