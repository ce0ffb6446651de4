# CN4: skipped segments were marked as redelivered

- **Found by** a model tester, on real processes at `91a5c58`.
- **Symptom:** after `start="now"`, a reopening with `start="all"` and `rewind()`, 10 of 10 first deliveries had
  `redelivered` set.
- **Cause:** an open added the skipped segments to `handed`.
- **Fix:** `handed` records them under a key that matches no task, and no open adds them as members.
- **Test:**
  `tests/safety/test_skipped_segments.py::test_first_delivery_of_a_skipped_segment_is_not_marked_as_redelivered`.
- **Cost:** none. What an earlier release skipped stays handed.
