# ES2: with mixed hubs, a returning hub reverted commits after a rebuild

- **Found by** a model tester, on real processes at `59b2c64`.
- **Symptom:** 5 commits made after a rebuild with `--keep-cursors` were undone when the only upgraded hub returned.
- **Cause:** the hubs of `91a5c58` voided the report, so the site counted its recoveries from 0. The upgraded hub kept a
  report with a higher count, which then seemed later than the disk.
- **Fix:** the refusal of ES1. Two upgraded hubs must also answer: a recovery reads all hubs but one, so it reads one of
  them.
- **Test:** `tests/security/test_command_order.py::test_reissue_that_may_void_the_cursors_refuses_to_keep_them`.
- **Cost:** as for ES1.
