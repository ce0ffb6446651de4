# K44: wrong `UNCOMMITTED` and `BACKLOG` counts

- **Found by:** a model tester.
- **Symptom:** `UNCOMMITTED` was 144 after a filtered pull of one segment. An agent that only published had a backlog.
- **Cause:** a filtered cursor includes the positions of other tasks, and the status counted positions. The backlog
  counted every add that no pull had passed, even if the agent never pulls.
- **Fix:** the status reads the adds that filtered pulls have passed since the commit. An agent has no backlog before its
  first pull. Subtracting only its own segments would not do, because those of other agents grow too.
- **Test:** `tests/simulation/test_agent_status.py`.
- **Cost:** a status reads up to 4,096 adds, and estimates from a sample above that. No alert names a learner that has
  never pulled.
