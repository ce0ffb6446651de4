# CL11: after a backlog, the buffer held none of the newest segments

- **Found by** a model tester, on real processes at 91a5c58.
- **Symptom:** Of 60 segments, a buffer for 10 kept numbers 31 to 40.
- **Cause:** A pull yields cached segments first, and the buffer evicted in the order of addition.
- **Fix:** A balanced buffer orders pulled segments by their time. Own arrays and a reader's segments count as new, because a
  replayed old segment would otherwise be evicted at once. Reordering the pull was rejected: its downloads would evict the
  cached segments.
- **Test:**
  `tests/learning/test_replay_buffer_order.py::test_older_segments_that_arrive_later_displace_newer_ones_only_in_a_fifo`.
- **Cost:** The buffer's state has an optional `times`. A late segment that is older than all of a full stratum does not
  enter it.
