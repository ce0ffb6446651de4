# FH4: a reused name's checkpoint does not restore its rejections

- **Found by** a model tester, on real processes. It is open; no fix was tried.
- **Symptom:** a name was removed, its site backed up, and the name reused. After a reissue and a restore, the agent
  loaded its checkpoint and got a segment that it had rejected before that checkpoint.
- **Cause, by reading:** once a name has a removal, `_may_be_predecessor` in `site/sessions.py` takes every other
  `creation_id` for the removed agent's (ES6).
- **Test:** `tests/known_issues/test_successor_checkpoint.py`.
