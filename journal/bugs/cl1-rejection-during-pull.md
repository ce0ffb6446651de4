# CL1 = SI2: an open pull yielded rejected segments

- **Found by** a model tester, on real processes at 91a5c58.
- **Symptom:** After `reject()`, a pull yielded 37 or 38 of 40 rejected segments.
- **Cause:** The site checked rejections only when a segment entered the scan's window.
- **Fix:** Each request removes rejected candidates from the window, and from a repeated batch.
- **Test:** `tests/network/test_open_pulls.py::test_open_pull_omits_segments_rejected_since_its_start`.
- **Cost:** A repeated batch omits rejected segments, as it omits pruned ones.
