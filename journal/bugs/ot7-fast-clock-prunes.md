# OT7: one fast clock of five made `prune --older-than` prune new segments

- **Found by** a model tester, on real processes at 91a5c58.
- **Symptom:** with two hubs running, a prune from the host of the fast one destroyed 10 of 10 new segments.
- **Cause:** the network's time errs late, which is safe for an add, but the command used it as the present.
- **Fix:** the command uses the earliest possible time of `compute_time_bounds`.
- **Test:** `tests/network/test_unheard_clocks.py::test_fast_clock_that_is_half_of_those_heard_prunes_nothing`.
- **Cost:** while at most half of the clocks are heard, one slow hub clock makes `--older-than` prune less, and `--until` is refused.
