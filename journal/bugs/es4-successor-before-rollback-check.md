# ES4: an agent that opened before the rollback check inherited a removed agent's progress

- **Found by** a model tester, on real processes at `59b2c64`.
- **Symptom:** the new agent pulled 0 of 10 segments, and 9 after `rewind()`.
- **Cause:** the recovery skipped the removal of a name that had opened since the start, and kept its cursor.
- **Fix:** it keeps the name, but drops the commits and the rejections that were on the disk. When identity is
  uncertain, the site delivers again.
- **Test:**
  `tests/safety/test_reused_agent_names.py::test_successor_that_opens_before_the_start_inherits_nothing`.
- **Cost:** `start` does not apply to that agent.
