# CL16: an interrupted addition left the buffer above `max_bytes`

- **Found by** a model tester, on real processes at 91a5c58.
- **Symptom:** 36 of 112 interrupts left 80 MB in a buffer of 70 MB.
- **Cause:** The exception fell between the insertion and the eviction, and a repeated call found the segment present.
- **Fix:** The eviction is completed before the exception propagates.
- **Test:** `tests/learning/test_replay_buffer_order.py::test_interrupted_addition_stays_within_max_bytes`.
