# An old `Receipt` kept its token when it was pickled again

- **Found by** a model tester, once, at `ca78697`.
- **Symptom:** a receipt that an earlier release had pickled wrote the agents' token into every later checkpoint.
- **Cause:** its connection has no kit path, and `__getstate__` then kept the whole connection.
- **Fix:** the connection is never pickled.
- **Test:**
  `tests/security/test_pickled_receipt.py::test_receipt_of_an_earlier_release_loses_its_token_when_it_is_pickled_again`.
- **Cost:** after that second pickling, its `status` and `wait` raise `ConfigurationError`.
