# CN13: the documented loop stopped at its 1,001st rejection

- **Found by** a model tester, on real processes at `91a5c58`.
- **Symptom:** with 1,001 live segments that have other columns, the first loop of `docs/python-api.md` raised
  `LimitExceededError` at every start.
- **Cause:** an agent may reject 1,000 live segments, and the loop did not catch the error.
- **Fix:** that loop, both examples and `AgentLoop` catch it. The segment was yielded, so the next checkpoint covers it.
- **Test:** `tests/docs/test_learning_loop_example.py::test_documented_loop_continues_beyond_the_rejection_limit`.
- **Cost:** the limit stays. Readers can sample the segments beyond it, and `status` does not name them.
