# CO6: With half of the clocks ahead, segments keep a future time (open)

- **Found by:** a model tester, on real processes at `91a5c58`.
- **Symptom:** with two correct hubs and two sites 20 days ahead, `status` blames the hubs. After the correction,
  `start=5` delivers the oldest segments, and `prune --until` with the present time leaves 5 of 10.
- **Cause:** `median_high` in `node/clock.py` lets the sites win a tie against all hubs.
- **Suggested fix, not tried:** break a tie by the hubs' clocks, provided that this cannot make a segment look old.
- **Test:**
  `tests/known_issues/test_fast_clocks.py::test_fast_site_clocks_that_are_half_of_all_clocks_set_no_segment_time`,
  expected to fail.
