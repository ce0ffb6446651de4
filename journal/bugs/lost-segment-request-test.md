# `test_restarted_hub_gets_no_request_for_a_lost_segment` failed once

- **Found by:** a model developer, on a loaded machine. The output of that run was not found.
- **Cause:** unknown. A search found no race.
- **Measured:** the test runs on simulated time, and two runs took the same 82,434 steps. It passed with 14 values of
  `PYTHONHASHSEED` on a loaded machine, and with 17 simulator seeds. In 6 seeds, the site knew all 3,000 losses after at
  most 2.5 of the 10 s that the test allows, and forgot none during the hub's outage and restart.
- **Fix:** none. The test is unchanged.
