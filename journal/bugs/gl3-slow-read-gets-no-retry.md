# GL3: a read that had outlasted its timeout got no retry

- **Found by** a model tester, on real processes at `ca78697`.
- **Symptom:** with `timeout=20`, a site restarted 33 s into a download of 45 s. `get_segment` raised at once.
- **Cause:** the wait for a progressing download did not restart the deadline of the retries. A slow transfer from the
  site to the reader had the same fault.
- **Fix:** `ReadProgress` restarts the deadline at each new maximum of the site's or the reader's byte count. The reader
  sees the site's count only every 30 s, so a request for an uncached segment that fails without a timeout also restarts
  it, once for each maximum. A transfer that always fails at one offset therefore still times out. `get_segment` locates
  the segment in each attempt.
- **Test:** `tests/learning/test_reader_faults.py::test_read_that_outlasts_its_timeout_is_retried_after_a_restart` and
  the two tests after it.
- **Cost:** a read that fails for good can raise later, by the duration of its attempts that made progress.
