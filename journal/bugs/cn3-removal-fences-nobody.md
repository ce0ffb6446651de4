# CN3: `agent remove` fenced nobody after a recovery

- **Found by** a model tester, on real processes.
- **Symptom:** the removed agent continued with its commits.
- **Cause:** the removal fenced session IDs, and a recovery forgets them.
- **Fix:** a removed name refuses every reopening, whatever its session, until the next recovery (see RC3).
- **Test:** `tests/safety/test_discard_order.py::test_removal_after_a_recovery_fences_the_agent`.
- **Cost:** none.
