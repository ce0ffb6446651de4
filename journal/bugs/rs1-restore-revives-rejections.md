# RS1: A restore applies a removed agent's rejections to its successor (open)

- **Found by:** a model tester, on real processes at `ca3015c` and `91a5c58`.
- **Symptom:** an agent is removed after a backup, and its name is used again. After the restore, the new agent pulled
  2 of 3 segments with none pending. Only the removed agent had rejected the third.
- **Cause:** a report omits the removal of a name that is in use, so `site/recovery.py` merges the backup's rejections
  with the reported ones.
- **Suggested fix, not tried:** report a removal count for each name, and drop a stored cursor whose count is lower.
- **Test:**
  `tests/known_issues/test_reused_agent_names.py::test_successor_receives_a_segment_that_the_removed_agent_rejected`,
  expected to fail.
