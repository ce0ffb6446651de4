# CO7: An undetected rollback fences an agent's only process

- **Found by:** a model tester, on real processes at `91a5c58`.
- **Symptom:** a cut-off site is rolled back to before an agent's restart. The running agent gets `AgentFencedError`,
  and after a restart gets 10 segments again as unseen.
- **Cause:** the site took an unknown session for an older one, although it was the only evidence of the rollback.
- **Fix:** opens and batches return the site's authenticated disk version, and the agent echoes the latest. A site whose
  disk lacks it recovers.
- **Rejected:** recovering on any unknown session. A process that was fenced long ago has one too.
- **Test:**
  `tests/simulation/test_unchecked_site.py::test_rollback_that_no_hub_detects_does_not_fence_the_only_process`.
- **Cost:** three optional fields. The agent and the site must both be upgraded.
