# FC1: old segments from a reader evicted newer pulled ones

- **Found by** a model tester, on real processes, in a retest of the fix of DC3.
- **Symptom:** Once a reader's segments filled a stratum, the buffer kept 0 of 10 newer segments that were pulled afterwards.
- **Cause:** That fix gave the wall time to a reader's segments too, so they were newer than everything saved until then.
- **Fix:** A reader's segment gets the time of the stratum's last entry, as before.
- **Test:** `tests/learning/test_replay_buffer_order.py::test_old_segments_from_a_reader_do_not_evict_a_later_pull`.
- **Cost:** None.
