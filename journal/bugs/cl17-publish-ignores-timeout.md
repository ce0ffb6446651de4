# CL17: `publish` ignored its timeout at a paused site

- **Found by** a model tester, on real processes at `91a5c58`.
- **Symptom:** with `timeout=2`, `publish` blocked for 30 s.
- **Cause:** an upload's socket had a fixed timeout.
- **Fix:** an upload fails once the site has acknowledged no byte for the remaining `timeout`, and then fails a ping.
  The timeout alone was rejected on paper: socket buffers hide the progress of a slow link, and a site is silent while it
  syncs a file, so uploads that would complete would fail.
- **Test:** `tests/transport/test_slow_publication.py`.
- **Cost:** the ping adds up to 2 s. A site that answers pings while its disk is stalled still gets 30 s.
