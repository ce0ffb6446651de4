# K8: A download never resumed behind a proxy that ignores `Range`

- **Found by:** a model tester of release 0.1.0.
- **Symptom:** 45 attempts for 20 MB, and the segment never arrived.
- **Cause:** status 200 in response to a `Range` request was an error.
- **Fix:** the node skips the bytes that it has, and counts them as progress. Suspensions that gain nothing are
  [limited](cl3-buffering-proxy-backlog.md).
- **Test:** `tests/transport/test_slow_downloads.py::test_interrupted_download_completes_if_a_proxy_ignores_range`.
- **Cost:** the link carries the skipped bytes again. A segment needs one connection that lasts to its end.
