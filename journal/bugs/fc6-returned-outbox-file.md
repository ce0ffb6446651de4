# FC6: An intact outbox file that returned stayed lost

- **Found by:** a model tester, on real processes; also at `9e916e8`.
- **Symptom:** a shard was absent at the site's start, and was moved back. Its segment was not uploaded, and the suggested
  `outbox acknowledge` deleted the only copy.
- **Cause:** the periodic check never looked at a lost entry's file again.
- **Fix:** that check and `outbox acknowledge` queue such a file again, unless it fails verification.
- **Cost:** a damaged file of a lost entry is hashed every 5 s until the loss is resolved.
- **Test:** `tests/simulation/test_returned_outbox_file.py`.
