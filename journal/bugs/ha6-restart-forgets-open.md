# HA6: a restart before the rollback check undid the open of a name that the snapshot lacks

- **Found by** a model tester, on real processes.
- **Symptom:** the replaced process committed, and its successor was fenced.
- **Cause:** [the earlier fix](restart-forgets-unchecked-open.md) needed a session that the disk and the report share.
- **Fix:** a list with fewer than 16 sessions is complete, so a session that it lacks is later too.
- **Test:** `tests/safety/test_fenced_agents.py::test_open_before_a_restart_fences_although_the_snapshot_lacks_the_name`.
- **Cost:** none.

## Given up

A recovery or 16 opens since the snapshot, or hubs that drop the list. The report may then have forgotten a session that
the snapshot had. Taking such a session for the later one fenced the only process
([HA1](ha1-second-restore-fences-owner.md)). See `tests/known_issues/test_fenced_agents.py`.
