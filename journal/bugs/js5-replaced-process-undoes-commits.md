# JS5: a long-replaced process undoes its successor's commits (open)

- **Found by** a model tester, on real processes.
- **Symptom:** 18 opens replaced a process, and the owner committed 4 segments. The site was rolled back and offline, and the
  replaced process loaded its old checkpoint. After the recovery, the 4 came again.
- **Cause:** a report lists 16 sessions, so the merge takes that process for the owner. It fenced the real owner before
  [HM1's fix](hm1-offline-load-undone.md) too; since then, its load also wins.
- **Open:** no fix was attempted. HM1's fix stays, because a skipped segment is worse than a marked redelivery. Untried: trust a
  process that the snapshot already knew only if the report names it as the owner.
- **Test:** `tests/known_issues/test_fenced_agents.py`.
