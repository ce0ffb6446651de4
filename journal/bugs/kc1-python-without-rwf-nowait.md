# KC1: nodes on conda-forge's Python served no segment

- **Found by** a model tester, on real processes at `0fd341e`, with conda-forge's Python 3.11 and 3.14. Both releases
  have the same line.
- **Symptom:** receipts said `saved`, no segment was delivered, and `status --check`, `doctor` and `verify` exited 0.
- **Cause:** a build for an old C library lacks `os.RWF_NOWAIT`, so `DiskFile.read_cached` raised `AttributeError` for
  every download. That build has every other name that the source takes from `os`, `socket`, `mmap`, `fcntl`, `select`,
  `time`, `signal` and `resource`.
- **Fix:** a missing flag counts as a cache miss, like a file system that refuses it. The read then runs in a thread.
- **Test:** `tests/store/test_read_errors.py::test_segment_is_served_by_a_python_build_without_rwf_nowait`.
- **Cost:** none where the flag exists. Elsewhere, each read takes a thread hop; that was not measured.
