# CO7: An undetected rollback fences an agent's only process (open)

- **Found by:** a model tester, on real processes at `91a5c58`.
- **Symptom:** a cut-off site is rolled back to before an agent's restart. The running agent gets `AgentFencedError`,
  and after a restart gets 10 segments again as unseen.
- **Cause:** `site/sessions.py` takes an unknown session for an older one, although it is the only evidence of the
  rollback.
- **Suggested fix, not tried:** make sessions ordered, and start a recovery when an agent presents a later one than the
  site knows.
- **Test:**
  `tests/known_issues/test_undetected_rollback.py::test_rollback_that_no_hub_detects_does_not_fence_the_only_process`,
  expected to fail.
