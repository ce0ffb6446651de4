# RS5: A hub that was down during a recall lists an upload of the recalled site (open)

- **Found by:** a model tester, on real processes at `ca3015c` and `91a5c58`.
- **Symptom:** a hub is killed with the only copy of an interrupted upload, and the site loses its disk. Every command
  of the recall exited with 0. The hub listed the segment when it returned.
- **Cause:** `check_unlisted_replicas` in `client/pruning.py` tolerates one absent hub, because it assumes that an
  unlisted upload is on two. The rebuilt site's `outbox discard` cannot name the ID either.
- **Suggested fix, not tried:** exit with 1 unless every member answers, and report all unlisted replicas, not only
  those that a schema refuses. No recall could then be confirmed while a hub is down.
- **Test:**
  `tests/known_issues/test_recall_with_absent_hub.py::test_recall_fails_while_the_only_holder_of_an_unlisted_upload_is_down`,
  expected to fail.
