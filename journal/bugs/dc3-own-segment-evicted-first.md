# DC3: the buffer evicted the agent's newest segment before older pulled ones

- **Found by** a model tester, on real processes at 9e916e8.
- **Symptom:** With another agent of the same site and task, the own segment was gone before training in 5 of 5 rounds.
- **Cause:** The fix of CL11 gave own arrays the time of the stratum's last entry, so everything in the next pull was newer.
- **Fix:** Own arrays and a reader's segments get the wall time, or the last entry's time if that is later. Keeping them
  newest until the next own addition needs no clock, but was rejected: an agent that stops publishing would never evict them.
- **Test:**
  `tests/learning/test_replay_buffer_order.py::test_own_arrays_are_newer_than_saved_segments_that_are_pulled_after_them`.
- **Cost:** Within one stratum, the order of own and later pulled segments is off by the difference between the agent's and
  the hubs' clocks.
