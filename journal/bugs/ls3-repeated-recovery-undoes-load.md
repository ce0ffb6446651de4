# LS3: a repeated recovery undid an offline load

- **Found by** a model tester, on real processes with delayed writes.
- **Symptom:** a rolled-back site was killed at the end of its recovery. After the next one, an agent that had loaded a
  checkpoint offline pulled 0 of 4 segments.
- **Cause:** the first merge kept the load, but ended the session that recorded it. The second merge took the report's cursor.
- **Fix:** a cursor that wins a merge gets a later revision than the report's, in the same write. It then wins a repeat.
- **Test:** `tests/safety/test_fenced_agents.py::test_offline_load_outlasts_a_crash_at_the_end_of_the_recovery`.
- **Cost:** none.
