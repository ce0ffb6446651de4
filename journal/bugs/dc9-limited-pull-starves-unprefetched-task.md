# DC9: limited pulls never delivered a task outside `prefetch_tasks`

- **Found by** a model tester, on real processes at 9e916e8.
- **Symptom:** Eight calls of `pull(limit=2)` gave 16 segments of the prefetched task, and none of the other.
- **Cause:** That of [CN7](cn7-limited-pull-starves-uncached-task.md): cached segments filled each batch.
- **Fix:** None of its own. With the fix of CN7, the same run gave 12 and 4.
- **Test:** `tests/simulation/test_pull_scheduling.py::test_limited_pulls_deliver_an_uncached_task`.
- **Cost:** That of CN7.
