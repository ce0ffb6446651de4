# CN7: Limited pulls never deliver an uncached task

- **Found by:** a model tester, on real processes at `91a5c58`.
- **Symptom:** at a new site, six segments arrive in each round and the agent pulls four. In eight rounds it gets 32 new
  segments, and none of the 20 of an older task.
- **Cause:** cached segments fill each batch in `site/delivery.py`, which requests downloads only for the remaining
  space.
- **Fix:** a pull also requests as many downloads as cached segments overtook in its batch. Cached segments no longer
  count against the window's space for uncached ones.
- **Cost:** a limited pull can download up to `limit` segments that only the next one delivers.
- **Test:** `tests/simulation/test_pull_scheduling.py::test_limited_pulls_deliver_an_uncached_task`.
