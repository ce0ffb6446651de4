# ES5: a fenced process that loaded before the rollback check fenced its successor

- **Found by** a model tester, on real processes at `59b2c64`.
- **Symptom:** the fenced process continued, and its successor got `AgentFencedError`.
- **Cause:** the recovery took the reopened session for a new process.
- **Fix:** a session that is reopened on an unchecked disk records which one it continues. If the report fences that
  one, the recovery fences this one. **Still open:** until the site reaches a hub, that process can load and commit. It
  gets no segment, and the recovery undoes its commits. To refuse it, a restarted site would have to refuse every load
  and commit while offline (`tests/safety/test_unchecked_fence.py`): its disk and the request are the same as
  after a plain restart, since the fence is only on the discarded branch and on the hubs.
- **Test:** `tests/safety/test_site_rebuild.py::test_load_before_the_start_does_not_change_the_owner`.
- **Cost:** one optional field in a stored session.

## Given up

A model coded the narrowest refusal: before the check, only sessions opened since the site's start may load or commit. The
fenced process then gets `UnavailableError`, but so does every learner that outlives an offline restart of its site. That failed
`test_running_agent_commits_at_a_site_that_restarted_offline`, and a learner with `auto_commit` raised at the end of its pull,
before its next `publish`.

No rule separates the two. Take a snapshot of a running site, and start it offline. In one history nothing happened in between;
in the other, a second process opened the name. The disk and the first process are identical in both. R17 asks to refuse it in
the second. In the first, [Snapshots](../../docs/guarantees.md#snapshots) promises pending pulls and queued publications.

**Closed in 0.3.0** by [tickets and majority starts](../tickets.md), which replaced the code described here.
