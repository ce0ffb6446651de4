# CN2: a repeat replaced a queued segment's agent

- **Found by** a model tester, on real processes.
- **Symptom:** `prune --agent` missed segments that a second agent had published again.
- **Cause:** each publication overwrote the upload of the entry.
- **Fix:** the first publication attributes it.
- **Test:** `tests/safety/test_discard_order.py::test_repeated_publications_keep_the_first_agent_and_bounded_records`.
- **Cost:** none.
