# MH4: A recovery drops the offline rejection of a removed agent's successor

- **Found by:** a model tester, on real processes.
- **Symptom:** an agent was removed after a snapshot. At the rolled-back, offline site, a new process rejected a segment, and the site
  restarted. After the recovery, the segment was delivered again.
- **Cause:** the recovery takes every rejection that the site's process found on its disk for the removed agent's.
- **Test:** `tests/safety/test_unchecked_fence.py`, an expected failure.

## Given up

A model exempted the rejections in `rejecter_ids` that remain after the fix of [MH2](mh2-rejection-by-a-fenced-process.md). The test
passed. But a second case, which passes without the change, then failed on simulated time: the rejecting process belongs to the
removed agent and was replaced 17 opens ago, so the report does not list it. Its rejection remained, and the successor never got
the segment. That is worse than a redelivery, so the change was discarded.

**Closed in 0.3.0** by [tickets and majority starts](../tickets.md), which replaced the code described here.
