# `curl.sh` exited 0 with unfinished work

- **Found by** a model tester, as a lead at `ca78697`.
- **Symptom:** it exited 0 while its publication was queued, or its pull had left out lost segments.
- **Cause:** it only printed the status, and ignored `lost_count`.
- **Fix:** it exits 1 in both cases, after it has pulled what it can.
- **Test:** `tests/examples/test_examples.py::test_curl_fails_unless_it_saved_and_pulled_everything`.
- **Cost:** none.
