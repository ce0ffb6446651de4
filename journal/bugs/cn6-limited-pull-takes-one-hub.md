# CN6: a limited pull yielded only what one hub had saved

- **Found by** a model tester, on real processes at 91a5c58.
- **Symptom:** With over 1,024 prefetched segments waiting, 300 of 300 came from one task and site.
- **Cause:** The scan took the lowest fetched positions, which are all in one stream.
- **Fix:** It takes the oldest of each stream, as it does for uncached segments.
- **Test:** `tests/simulation/test_agent_requests.py::test_limited_pull_of_a_long_prefetched_backlog_interleaves_hubs`.
- **Cost:** None.
