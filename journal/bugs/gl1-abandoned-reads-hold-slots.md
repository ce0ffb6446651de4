# GL1: abandoned reads held the site's download slots

- **Found by** a model tester, on real processes at `ca78697`.
- **Symptom:** 16 readers waited for downloads of 170 s. After 122 s all raised `OverloadedError`, and another agent
  could not pull a cached segment over HTTPS.
- **Cause:** a `GET` held one of 64 slots while it waited for the download. A client repeats its `GET` every 30 s, and
  the handler of a disconnected client keeps running.
- **Fix:** a request that joins a running download waits without a slot. One that starts a download takes a slot of a
  second pool, so slow downloads cannot block reads of local files (`site/segment_reads.py`).
- **Not chosen:** a wait before any admission leaves the number of downloads unbounded. A 503 after a bounded wait makes
  released clients give up at their `timeout`.
- **Test:** `tests/learning/test_reader_faults.py::test_requests_that_wait_for_slow_downloads_block_no_read`.
- **Cost:** a site serves up to 128 transfers instead of 64. An abandoned request keeps its task until the download
  ends.
