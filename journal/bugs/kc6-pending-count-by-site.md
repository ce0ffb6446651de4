# KC6: `count-pending` with `sites` omitted segments that two sites had published

- **Found by** a model tester, on real processes at `0fd341e`.
- **Symptom:** the count was 8 for 32 segments. The pull still delivered them all.
- **Cause:** the scan counted each segment by its first position, which could be the add of a site that the filter excludes.
- **Fix:** it uses the position of the add that the filter selected.
- **Test:** `test_pending_count_of_a_site_includes_segments_that_another_site_published_too` in
  `tests/simulation/test_agent_requests.py`.
- **Cost:** none.
