# CL5: a forked worker deadlocked in `Segment.arrays`

- **Found by** a model tester, on real processes at 91a5c58.
- **Symptom:** A `DataLoader` worker blocked while another thread of its parent read segments.
- **Cause:** On Python 3.11, `functools.cached_property` has one lock for all instances, which a fork inherits.
- **Fix:** A plain property caches the arrays.
- **Test:** `tests/learning/test_forked_segments.py`.
