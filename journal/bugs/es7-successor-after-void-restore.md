# ES7: after a reissue and a restore, a new agent inherited a removed agent's progress

- **Found by** a model tester, on real processes at `59b2c64`.
- **Symptom:** the new agent pulled 0 of 10 segments.
- **Cause:** a void report had no removals or histories, so the backup's cursor counted as the newest.
- **Fix:** a void report keeps the removed names and each `creation_id`, but no session. The site empties a cursor that
  does not match.
- **Test:** `tests/safety/test_reused_agent_names.py::test_successor_inherits_nothing_after_a_reissue_and_restore`.
- **Cost:** a forged report can make a restored site deliver committed and rejected segments again, or hide a removal.
  It needs one upgraded hub.
