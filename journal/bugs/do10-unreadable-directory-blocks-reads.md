# DO10: An unreadable replica directory blocks reads of cached segments

- **Found by:** a model tester, on real processes. A model wrote the fix.
- **Symptom:** a hub with an unreadable directory served each segment of it once, and then answered 503.
- **Cause:** the first read was relayed from a peer, and also filled the cache. `Node.open_segment_file` then failed on
  the replica's path, and the hub took that for an error of the cached file, so it did not relay.
- **Fix:** `open_segment_file` uses the cached file if the durable path cannot be opened.
- **Test:** `tests/simulation/test_unreadable_directory.py`.
- **Cost:** none.
