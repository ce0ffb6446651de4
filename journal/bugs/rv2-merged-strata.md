# RV2: Own arrays of merged strata were never evicted

- **Found by:** a model reviewer of the second fix of DC3.
- **Symptom:** a checkpoint from before a sample, loaded with a coarser `balance`, left no space for pulled segments.
- **Cause:** that fix allowed for only one entry with a provisional time in each stratum.
- **Fix:** all own arrays stay the newest until the next sample, which resolves all their times.
- **Test:** `tests/learning/test_replay_buffer_order.py::test_own_arrays_of_merged_strata_are_evicted_after_a_sample`.
