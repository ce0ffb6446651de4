# ES5: a fenced process that loaded before the rollback check fenced its successor

- **Found by** a model tester, on real processes at `59b2c64`.
- **Symptom:** the fenced process continued, and its successor got `AgentFencedError`.
- **Cause:** the recovery took the reopened session for a new process.
- **Fix:** a session that is reopened on an unchecked disk records which one it continues. If the report fences that
  one, the recovery fences this one. **Still open:** until the site reaches a hub, that process can load and commit. It
  gets no segment, and the recovery undoes its commits. To refuse it, a restarted site would have to refuse every load
  and commit while offline (`tests/known_issues/test_unchecked_fence.py`): its disk and the request are the same as
  after a plain restart, since the fence is only on the discarded branch and on the hubs.
- **Test:** `tests/safety/test_site_rebuild.py::test_load_before_the_rollback_check_does_not_change_the_owner`.
- **Cost:** one optional field in a stored session.
