# K10: A pull or sample timed out while its download made progress

- **Found by:** a model tester of release 0.1.0.
- **Symptom:** at 30 Mbit/s, a default pull of 40 MB segments ended with all pending, and `ReplayDataset` raised.
- **Cause:** only a yielded segment restarted a pull's timeout, and a sample had one timeout for all its segments.
- **Fix:** `PullBatch.has_progress` restarts the timeout of a pull, and each segment that of a sample. A read of an
  uncached segment that times out is repeated if `Delivery.downloaded_bytes` has grown.
- **Test:** `tests/transport/test_slow_downloads.py::test_client_waits_while_the_download_of_its_site_makes_progress`.
- **Cost:** two optional fields, which earlier releases ignore. A call can take much longer than its `timeout`. A site
  sees no progress while a proxy buffers the response; a pull then ends, and a later one gets the segment.
