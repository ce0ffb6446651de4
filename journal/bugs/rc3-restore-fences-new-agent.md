# RC3: a restore fenced an agent that nobody removed

- **Found by** a model tester, on real processes.
- **Symptom:** a process that reused a removed name during an outage got `AgentFencedError` after a restore.
- **Cause:** since CN3, a removed name refused every reopening, also of a later session that the restore had forgotten.
- **Fix:** a removal fences the session IDs that it knows for good, and unknown ones only until the next recovery.
  Fencing by ID alone would bring CN3 back: a rebuilt site knows no ID.
- **Test:** `tests/safety/test_agent_removal_order.py::test_session_after_the_removal_continues`.
- **Second fix:** a process that made no call between one recovery and its removal could continue after a second
  recovery. A recovery now keeps the latest session's ID (SI5), so the removal fences it for good.
  `test_session_before_the_removal_is_fenced` shows it.
- **Cost:** see SI5.
