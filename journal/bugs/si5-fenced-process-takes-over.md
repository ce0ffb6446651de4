# SI5: after a disk loss, a fenced process took its name back

- **Found by** a model tester, on real processes at `91a5c58`.
- **Symptom:** the fenced process pulled 20 segments and committed, and its successor got `AgentFencedError`.
- **Cause:** reports named no sessions, and a reopening after a recovery was not checked against the fenced ones.
- **Fix:** reports have 48-bit hashes of each agent's latest session and 16 fenced ones. A recovery fences what either
  side knows to be replaced. An unknown session may be of the only process, so it can still reopen.
- **Test:** `tests/safety/test_site_rebuild.py::test_fenced_process_stays_fenced_after_a_rebuild`.
- **Cost:** about 300 bytes for each agent in a report. Hubs of earlier releases drop them. A fence that reached no hub,
  or that 16 opens or loads have followed, does not outlast the disk.
