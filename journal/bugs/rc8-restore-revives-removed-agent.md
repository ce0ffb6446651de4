# RC8: a restore lifted the fence of a removed agent

- **Found by** a model tester, on real processes.
- **Symptom:** an agent that was opened and removed after the backup pulled again after the restore.
- **Cause:** a recovery applied reported removals only to the agents on its disk.
- **Fix:** it applies all of them. A report names the last session of each, so that no later one is fenced (RC3).
- **Test:** `tests/safety/test_agent_removal_order.py::test_session_before_the_removal_is_fenced`.
- **Cost:** one session ID for each removed agent in a report.
