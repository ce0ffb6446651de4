# DC15: one bad checkpoint made an agent unusable

- **Found by** a model tester, on real processes at 9e916e8.
- **Symptom:** After a load with `version=2**70`, a valid load raised `OverflowError` too.
- **Cause:** The request could not be encoded, and stayed pending as an open with an unknown outcome.
- **Fix:** `load_state_dict` encodes the checkpoint first, and raises `InvalidCheckpointError`. That covers lone surrogates
  too.
- **Test:** `tests/safety/test_agent_requests.py::test_checkpoint_that_cannot_be_encoded_leaves_the_agent_usable`.
- **Cost:** None.
