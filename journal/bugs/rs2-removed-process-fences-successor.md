# RS2: after a restore, a removed process fenced its successor

- **Found by** a model tester, on real processes at `91a5c58`.
- **Symptom:** the removed process could pull, and the new one then got `AgentFencedError`.
- **Cause:** a report omitted the removal of a name that was in use again.
- **Fix:** that of SI5: the successor's fenced sessions include those of the removed agent.
- **Test:** `tests/safety/test_reused_agent_names.py::test_removed_process_does_not_fence_its_successor`.
- **Cost:** see SI5.
