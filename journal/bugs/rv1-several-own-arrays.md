# RV1: Only the last of several own arrays outlasted a pull

- **Found by:** a model reviewer of the second fix of DC3.
- **Symptom:** after five calls of `add_arrays`, older pulled segments evicted four before any sample.
- **Cause:** that fix allowed for only one entry with a provisional time in each stratum.
- **Fix:** all own arrays stay the newest until the next sample, which resolves all their times.
- **Test:** `tests/learning/test_replay_buffer_order.py::test_several_own_arrays_outlast_a_pull_before_the_next_sample`.
