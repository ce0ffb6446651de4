# `outbox list` showed a held segment as not held

- **Found by** a model tester, for a segment of a [replaced token](k15-replaced-token-publishes-after-rollback.md).
- **Symptom:** `HELD` was `no`, and the reason blamed a discard and advised publishing the segment again.
- **Cause:** The column showed only a schema's hold, and both other causes share one record and one text.
- **Fix:** The column shows every hold. The reason names both causes, and advises publishing only trusted content.
  `SENT` stays `possibly` where the site cannot rule out an upload, as after a restart.
- **Test:** `tests/safety/test_outbox_commands.py::test_unreadable_file_that_a_discard_may_select_is_held`.
- **Cost:** One more JSON field, `is_blocked`.
