# FH1: an outdated void report erased a successor's progress

- **Found by** a model tester, on real processes. The fix of ES7 caused it.
- **Symptom:** an agent was removed, its site suspended, and the name reused. After a copy of the site's directory and a
  reissue, the new agent got all 10 segments again, including one that it had rejected.
- **Cause:** a void report named the removed agents without their sessions, so the site applied a removal that its disk
  already recorded to the next agent of that name.
- **Fix:** a void report keeps the last session ID of each removed agent. The site keeps a cursor if its own record of
  the name's removal has that ID, or the reported `creation_id`. It fences no session with them.
- **Test:** `tests/safety/test_reused_agent_names.py::test_void_report_that_is_older_than_the_disk_keeps_the_progress_of_a_successor`.
- **Cost:** none in format. The record holds 16 session IDs; without a match, the site still delivers everything again.
