# FH4: a reused name's checkpoint did not restore its rejections

- **Found by** a model tester, on real processes.
- **Symptom:** a name was removed, its site backed up, and the name reused. After a reissue and a restore, the agent
  loaded its checkpoint and got a segment that it had rejected before that checkpoint.
- **Cause:** once a name had a removal, the site took every other `creation_id` for the removed agent's (ES6).
- **Fix:** the site records the `creation_id` of each removed agent, and ignores only their rejections. A report has the
  latest 8 of each name. So does a void one, because a forged ID only causes deliveries.
- **Test:** `tests/safety/test_reused_agent_names.py`.
- **Cost:** up to 104 bytes for each name in a report. If a removal is lost with the disk before a hub has it, the removed
  agent's checkpoint restores its rejections.
