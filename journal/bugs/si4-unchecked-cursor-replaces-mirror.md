# SI4: A cursor from an unchecked disk replaces the mirrored one

- **Found by:** a model tester, on real processes at `91a5c58`.
- **Symptom:** an agent opened before its rolled-back site reached a hub. It then got 20 committed segments again.
- **Cause:** the open returned the old disk's cursor. After the recovery, the client presented it as its last commit.
- **Fix:** such a session is provisional, durably, since the site may restart offline again. Its checkpoints are marked,
  and a reopen with a marked one takes the site's cursor. `state_dict()` waits for the check. Clients of earlier
  releases need no change.
- **Rejected:** refusing the open, which `Agent()` needs before it can publish.
- **Test:**
  `tests/simulation/test_unchecked_site.py::test_agent_opened_before_the_start_resumes_from_the_mirrored_cursor`.
- **Cost:** `state_dict()` of an agent that opened before the check waits for it. A stored session has one more,
  optional field.
