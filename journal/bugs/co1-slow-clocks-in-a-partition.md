# CO1: two slow clocks of seven made new segments look old

- **Found by** a model tester, on real processes at 91a5c58.
- **Symptom:** `prune --older-than 14d` destroyed 10 segments that had been saved a minute earlier, in a partition.
- **Cause:** an add carried the median of the clocks that its hub had heard, however few those were.
- **Fix:** the number of clocks that may be wrong comes from the whole network (`compute_time_bounds`), and an add carries the
  latest time that is then possible.
- **Test:** `tests/network/test_unheard_clocks.py::test_slow_clocks_that_are_most_of_those_heard_set_no_segment_time`.
- **Cost:** while a hub hears at most half of the clocks, one fast hub clock dates its segments late.
