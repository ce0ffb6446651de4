# HC4: hubs exceeded their caps without a bound

- **Found by** a model tester, on real processes. [HC1](hc1-overrun-stops-saving.md)'s fix had caused it.
- **Symptom:** two hubs with 2 MB caps held 8.1 MB beside an uncapped hub of 0.1.0, and 9.9 MB beside two uncapped hubs with full disks.
- **Cause:** only a due prune ended an overrun, and an infinite or distant limit never makes one due.
- **Fix:** no overrun without a finite limit, and none beyond twice the cap.
- **Test:** `tests/simulation/test_full_network.py::test_small_hubs_do_not_exceed_their_caps_without_a_bound_while_the_large_ones_are_full`.
- **Cost:** those uploads stay queued until a large hub has space, as they did before overruns existed.
