# SI5: after a disk loss, a fenced process took its name back

- **Found by** a model tester, on real processes at `91a5c58`.
- **Symptom:** the fenced process pulled 20 segments and committed, and its successor got `AgentFencedError`.
- **Cause:** reports named no sessions, and a reopening after a recovery was not checked against the fenced ones.
- **Fix:** reports have 48-bit hashes of each agent's latest session and 16 fenced ones. A recovery fences what either
  side knows to be replaced. An unknown session may be of the only process, so it can still reopen.
- **Test:** `tests/safety/test_site_rebuild.py::test_fenced_process_stays_fenced_after_a_rebuild`.
- **Cost:** about 300 bytes for each agent in a report. Hubs of earlier releases drop them.
- **Second fix:** 16 later opens or loads displaced the hash. A cursor now counts its opens, the process presents the count
  of its own, and the site fences one that is 16 or more behind. An unchecked disk gives out no count, because it may have
  forgotten opens. A process that has got `AgentFencedError` also stays fenced by itself. Both need an upgraded agent.
  See `tests/safety/test_fenced_agents.py`.

## Given up

A fence that no hub has stored and that the fenced process has not seen. That process, the hubs and the empty disk are then
in the same state as if there had been no second open, in which case the process must continue (P3). Only an open that
waits for a hub would differ, and agents must start offline. The name still has one owner: the process that calls first.
A model coded that wait, only for an open that fences a session. A learner that restarted at an offline site then got
`UnavailableError` from `Agent()`, and could queue nothing (P1). That failed
`test_learner_without_a_checkpoint_starts_at_a_site_that_restarted_offline`.
`tests/known_issues/test_fenced_agents.py` has the case.
