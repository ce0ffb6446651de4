# KC5: on Python 3.14, an interrupt can leave a lock held (open)

- **Found by** a model tester, at `0fd341e`, with conda-forge's Python 3.14.
- **Symptom:** after 4 to 14 interrupts of a tight loop of `add_arrays` or `pull`, a call from another thread blocked
  for ever. On 3.11, 3,207 interrupts blocked none. The interrupted thread is unaffected, because the locks are reentrant.
- **Cause:** CPython 3.14 can run a signal handler between `__enter__` and the start of the `with` block, and then skips
  `__exit__`. That is [CPython issue 148874](https://github.com/python/cpython/issues/148874), whose fix is merged for 3.15.
- **Fix:** none was tried. It would have to replace every `with` on these locks.
- **Test:** `tests/robustness/test_learner_data.py::test_signals_and_threads_leave_a_replay_buffer_consistent` is an
  expected failure on 3.14, where it is not run because it hangs. It runs unchanged on other versions.
