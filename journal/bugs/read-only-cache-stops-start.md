# A read-only cache stopped a node's start

- **Found by** a model, by reading the fix of [RH6](rh6-read-only-cache.md).
- **Cause:** opening a volume changed the mode of its `tmp/`, and did not tolerate an error.
- **Fix:** an existing `tmp/` is treated like a shard: the node logs the error, and reports the creations that fail. A
  volume without `tmp/` must be writable once.
- **Test:** `tests/store/test_read_only_volume.py`, with simulated errors.
- **Cost:** none.
