# RS2: After a restore, a removed process fences its successor (open)

- **Found by:** a model tester, on real processes at `ca3015c` and `91a5c58`.
- **Symptom:** an agent is removed after a backup, and its name is used again. After the restore, the removed process
  could pull, and the new one then got `AgentFencedError`.
- **Cause:** `read_removals` in `site/cursors.py` omits names that are in use, so the fix for RC8 does not cover them.
- **Suggested fix, not tried:** report the last removed session of those names too, and fence it in a recovery.
- **Test:** `tests/known_issues/test_reused_agent_names.py::test_removed_process_does_not_fence_its_successor`,
  expected to fail.
