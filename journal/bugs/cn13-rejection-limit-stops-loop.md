# CN13: The documented loop stops at its 1,001st rejection (open)

- **Found by:** a model tester, on real processes at `91a5c58`.
- **Symptom:** with 1,001 live segments that have other columns, the first loop of `docs/python-api.md` raises
  `LimitExceededError` at every start.
- **Cause:** an agent may reject 1,000 live segments. The loop has no task filter, and does not catch the error.
- **Suggested fix, not tried:** store rejections as compactly as cursors, and limit only their reasons.
- **Test:** `tests/known_issues/test_learning_loop.py::test_documented_loop_continues_beyond_the_rejection_limit`,
  expected to fail.
