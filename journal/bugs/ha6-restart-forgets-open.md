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

A model also coded this: after a recovery, trust a list that has under 16 sessions and the disk's `creation_id`. The expected
failure passed, but four tests failed in which the only live process must continue. One is
`test_open_before_a_lost_disk_does_not_fence_a_later_owner_after_a_rollback`, which shows that no fix exists after a recovery:

1. S opens offline, a snapshot follows, the site is rebuilt, T opens, and the snapshot is started.
2. A snapshot is taken, the site is rebuilt, T opens, the snapshot is started offline, S opens, and the site restarts.

Both leave a disk with the unreported session S, and a report that names T. R17 gives the name to T in the first and to S in
the second. Only clocks differ, and they order nothing (R3). An open that waits for a hub would
[stop offline publications](si5-fenced-process-takes-over.md).

[Tickets and majority starts](../tickets.md) replaced the code described here in 0.3.0. [Pending opens](../pending-opens.md)
tells these two apart by shared memory, and lists what remains.
