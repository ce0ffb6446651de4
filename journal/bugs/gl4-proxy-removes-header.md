# GL4: a proxy that removed a header stopped all saves

- **Found by** a model tester, on real processes at `ca78697`, with a mock proxy.
- **Symptom:** without `Replayhub-Decoded-Length`, a site saved one segment at each hub. The next stayed queued.
- **Cause:** only `UnreachableError` made the retry uncompressed, and the hub answered 400. By reading, a removed
  `Content-Encoding` had the same effect in both directions.
- **Fix:** a transfer that ends in `InvalidRequestError`, or in an error that it caused, suspends compression in that
  direction of the link for 10 minutes. Clearing the measured rates instead would make every second upload fail.
- **Test:** `tests/transport/test_compression.py::test_invalid_transfer_suspends_compression`.
- **Cost:** a schema refusal or a damaged copy also suspends compression.
