# LS1: a removed process's offline load made its successor skip segments

- **Found by** a model tester, on real processes.
- **Symptom:** an agent was removed, and its name was opened 17 times. The site was rolled back and offline, and the removed
  process loaded its checkpoint. After the recovery, the successor pulled 0 of 4 segments that it had never learned.
- **Cause:** the merge looked for that process only among the report's 16 sessions, and ignored the IDs of removed agents.
  A later open used to erase such a load, until [HM1's second fix](hm1-offline-load-undone.md) kept it. That fix also kept
  the load of a replaced process without an open count ([JS5](js5-replaced-process-undoes-commits.md)), as the fixing model found.
- **Fix:** a process whose session or creation ID the report lists as removed is fenced. A load outlasts a later open only if
  its process opened since the site's start, or if the report's list of sessions is complete.
- **Tests:** `tests/safety/test_reused_agent_names.py::test_offline_load_by_a_long_removed_process_skips_no_segment`, and
  `tests/safety/test_fenced_agents.py::test_later_open_does_not_keep_the_load_of_a_long_replaced_process_that_opened_offline`.
- **Cost:** with an incomplete list, a later open again erases other loads ([LS2](ls2-restart-undoes-offline-load.md)).

A report lists 8 removed IDs of each kind. A process beyond them is a case of JS5.
