# CO5: A site requests a lost segment for ever (open)

- **Found by:** a model tester, on real processes at `91a5c58`.
- **Symptom:** with 300 lost segments, four sites that reached only one hub sent it 2,743 and 4,173 failing requests in
  20 s, in two runs on an overloaded machine. Saves were 5 times slower, and each pull took its whole timeout. Sites
  that reached all hubs sent none.
- **Cause:** a hub reports only the lost segments whose home it is. The site retries the others after a fixed 0.5 s
  (`site/prefetch.py`), and each attempt makes the hub ask every peer.
- **Suggested fix, not tried:** back off for each segment, and let a hub pass on its peers' lists of lost segments.
- **Test:** `tests/known_issues/test_lost_segment_requests.py::test_site_stops_requesting_a_lost_segment`, expected to
  fail.
