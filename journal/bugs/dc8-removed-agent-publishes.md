# DC8: a removed agent's process went on publishing

- **Found by** a model tester, on real processes at 9e916e8.
- **Symptom:** After `agent remove`, its publication reached another site, and its open pull still yielded.
- **Cause:** Uploads and `LocateSegment` named no session.
- **Fix:** Both carry the session, and the site refuses one that it has fenced while the name is removed. A process that
  another open of its name fenced may still publish: a refusal would drop experience that nobody has withdrawn.
- **Test:** `tests/safety/test_agent_requests.py::test_removed_agent_neither_publishes_nor_continues_its_pull`.
- **Cost:** Two optional protocol fields, which earlier releases neither send nor read.
- **Second fix:** the refusal ended when the name was opened again. The site now keeps the session IDs of each name's
  removed agents, and its report has 8 of them, the last session of each removal first. See
  `tests/safety/test_reused_agent_names.py`. That adds up to 104 bytes for each name to a report.
