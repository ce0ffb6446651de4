# JS5: a long-replaced process undid its successor's commits

- **Found by** a model tester, on real processes.
- **Symptom:** 18 opens replaced a process, and the owner committed 4 segments. The site was rolled back and offline, and the
  replaced process loaded its old checkpoint. After the recovery, the 4 came again.
- **Cause:** a report lists 16 sessions, so the merge takes that process for the owner. It fenced the real owner before
  [HM1's fix](hm1-offline-load-undone.md) too; since then, its load also wins.
- **Fix:** a reopen on an unchecked disk stores the open count that its process presents. The recovery compares it with the
  report's, by the rule that a checked site applies at once ([SI5](si5-fenced-process-takes-over.md)).
- **Rejected by reasoning:** trusting a process that the snapshot knew only if the report names it as the owner. A process that
  opened after the rollback looks the same once the site has restarted ([HA6](ha6-restart-forgets-open.md)). Undoing its load
  would skip segments.
- **Test:** `tests/safety/test_fenced_agents.py::test_load_by_a_replaced_process_at_a_rolled_back_site_undoes_no_commit`.
- **Cost:** one optional field in a stored session.

## Given up

A replaced process without an open count: it opened before a rollback check or its site's upgrade, or is of an earlier release.
The report then cannot order it, as in HA6. Its checkpoint replaces the successor's cursor, which repeats or skips segments.
So does that of a process [beyond a report's 8 removals](ls1-removed-process-loads-offline.md). See
`tests/known_issues/test_fenced_agents.py`. A model tried two changes in the simulator, with that expected failure and
`tests/safety/test_fenced_agents.py`:

1. **An unchecked disk numbers its opens too.** The expected failure passes, and three other tests fail. In two, an outdated count
   makes a rightful owner look replaced, so that its load is undone and it skips segments.
2. **The site supplies the number.** Once its disk is checked, it clears the marks of an unchecked open from each stored session.
   If a process reopens such a session without a number, the site uses the cursor's own open count. **This worked**, in
   15 lines: all 28 tests passed.

The second is not in 0.2.0, because it came after the source's last full check. It needs a snapshot that has the session
and follows the check, so by reading it only narrows the bug. Agents of earlier releases and a rollback that a hub reveals
after the check were not tested with it. Nothing was tried for the limit of 8 removals.

**Closed in 0.3.0** by [tickets and majority starts](../tickets.md), which replaced the code described here.
