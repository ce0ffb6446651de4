# CO6: With half of the clocks ahead, segments keep a future time (partly open)

- **Found by:** a model tester, on real processes at `91a5c58`.
- **Symptom:** with two correct hubs and two sites 20 days ahead, `status` blames the hubs. After the correction,
  `start=5` delivers the oldest segments, and `prune --until` with the present time leaves 5 of 10.
- **Cause:** `median_high` in `node/clock.py` lets the sites win a tie against all hubs.
- **Fix:** the add stores both candidates, as for [RA1](ra1-site-clock-decides.md#one-fast-hub-clock), so a prune by time neither
  deletes such a segment wrongly nor misses it silently.
- **Test:**
  `tests/known_issues/test_fast_clocks.py::test_fast_site_clocks_that_are_half_of_all_clocks_set_no_segment_time`,
  expected to fail.

## Given up

The listed time and the order stay late. Two right hubs with two fast sites give the same readings as two slow hubs with two
right sites, 20 days later. A rule that takes the hubs' time in the first case lets `--older-than` delete new segments in the second.
