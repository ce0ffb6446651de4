# CN7: Limited pulls never deliver an uncached task (open)

- **Found by:** a model tester, on real processes at `91a5c58`.
- **Symptom:** at a new site, six segments arrive in each round and the agent pulls four. In eight rounds it gets 32 new
  segments, and none of the 20 of an older task.
- **Cause:** cached segments fill each batch in `site/delivery.py`, which requests downloads only for the remaining
  space.
- **Suggested fix, not tried:** request each task's share of downloads even if the batch is full.
- **Test:** `tests/known_issues/test_pull_scheduling.py::test_limited_pulls_deliver_an_uncached_task`, expected to fail.
