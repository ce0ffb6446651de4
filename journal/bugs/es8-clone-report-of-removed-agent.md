# ES8: a stopped clone's report gave a new agent a removed agent's commits

- **Found by** a model tester, on real processes at `59b2c64`.
- **Symptom:** the new agent pulled 0 of 10 segments.
- **Cause:** the recovery recognised only predecessors that were on the disk when the process started.
- **Fix:** it also ignores an agent with another `creation_id` whose first or latest session the site has fenced.
- **Test:**
  `tests/safety/test_reused_agent_names.py::test_successor_inherits_nothing_from_the_report_of_a_stopped_clone`.
- **Cost:** none.
