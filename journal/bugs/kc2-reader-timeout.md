# KC2: a reader waited 30 s at `timeout=2`

- **Found by** a model tester, on real processes at `0fd341e`, from an open lead.
- **Symptom:** with paused hubs, `get_segment` of an uncached segment raised after 23 to 30 s.
- **Cause:** each request had the transport's inactivity timeout of 30 s, whatever the reader's `timeout` was.
- **Fix:** a request waits for `timeout`, within 2 and 30 s, as that of a pull does. The reader still waits on while the
  site's download makes progress.
- **Test:** `tests/learning/test_reader_faults.py::test_read_without_progress_ends_at_its_timeout`.
- **Cost:** below `timeout=30`, a download that pauses for longer than `timeout` now raises. The default is unaffected.
