# SI1: Unavailable segments blocked a pull

- **Found by:** a model tester, on real processes at `91a5c58`.
- **Symptom:** with two of four hubs down, about 50 unavailable segments kept 138 to 175 available ones from delivery.
- **Cause:** a failure was remembered for 0.5 s. Every retry, and every new pull, then began with the same oldest
  segments, and failing those took longer than 0.5 s.
- **Fix:** the site keeps a bitmap of the positions whose latest download failed. A pull gives them their own share of
  its window, and requests them after the untried ones, with at most three of the four workers. A second bitmap marks
  those that failed in the present pass, so that short pulls continue the pass and reach every failed segment.
- **Rejected, not tried:** a backoff for each segment. It expires between the pulls of an agent that trains for minutes.
- **Tests:** `test_unavailable_segments_do_not_block_a_pull` and
  `test_short_pulls_pass_more_unavailable_segments_than_fit_the_window` in `tests/simulation/test_pull_scheduling.py`.
- **Cost:** a segment whose download has failed is delivered after untried ones, with `order="newest"` too. A site that
  restarts tries each unavailable segment once more.
