# HA1: a second restore of one backup fenced the only running process

- **Found by** a model tester, on real processes. [An earlier fix](restart-forgets-unchecked-open.md) caused it.
- **Symptom:** the backup had a session from before a rollback check. After 18 opens and two restores, the live process
  got `AgentFencedError`.
- **Cause:** the site took that session for the later one, because the report listed older sessions and not this one.
  But the first restore had merged the backup's older sessions into that list.
- **Fix:** the list is evidence only if the report and the disk have the same `recovery_count`.
- **Rejected by reasoning:** clearing the session's flag after the check misses a backup from before it. Comparing
  `open_count` misses a merge that displaces the session after 10 opens.
- **Test:** `tests/safety/test_fenced_agents.py::test_restores_of_a_backup_with_a_provisional_session_do_not_fence_the_owner`.
- **Cost:** [HA6](ha6-restart-forgets-open.md) remains if the site has recovered since the snapshot.
