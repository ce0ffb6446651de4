# CN4: Skipped segments are marked as redelivered (open)

- **Found by:** a model tester, on real processes at `91a5c58`.
- **Symptom:** after `start="now"`, a reopening with `start="all"` and `rewind()`, 10 of 10 first deliveries have
  `redelivered` set.
- **Cause:** `site/sessions.py` adds the skipped segments to `handed`.
- **Suggested fix, not tried:** record the skipped segments apart from `handed`.
- **Test:**
  `tests/known_issues/test_learning_loop.py::test_first_delivery_of_a_skipped_segment_is_not_marked_as_redelivered`,
  expected to fail.
