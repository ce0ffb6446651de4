# K33f: the reserve held no space on ZFS

- **Found by** a model, by reading.
- **Cause:** `fallocate` allocates no blocks there.
- **Fix:** if the file is sparse afterwards, the node writes random bytes, which no file system can compress.
- **Test:** `tests/store/test_reserve.py`, with a simulated `fallocate`. It was not run on ZFS, where a snapshot can still
  keep the released blocks.
- **Cost:** 24 MiB of writes at each start on such a file system.
