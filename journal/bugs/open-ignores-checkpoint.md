# `open-agent` ignored a checkpoint for the present session

- **Found by** a model tester, as a lead at `ca78697`.
- **Symptom:** the site answered 200 and loaded nothing. Only HTTP clients could meet this: the library uses a new
  session ID for each load.
- **Cause:** every open with the present session ID counted as a retry.
- **Fix:** an open with a checkpoint gets 409 if the session has had a batch, or was opened with another checkpoint. The
  site keeps that checkpoint only in memory, so after a restart it loads the request's into a session without batches.
- **Test:** `tests/simulation/test_session_reopening.py::test_open_session_accepts_a_retry_but_no_other_load` and the
  test after it.
- **Cost:** one checkpoint in memory for each agent.
