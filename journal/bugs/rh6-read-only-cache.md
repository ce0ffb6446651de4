# RH6: a hub with a read-only cache served none of its peers' segments

- **Found by** a model tester, on real processes at d65e974.
- **Symptom:** A site that reached only that hub got 16 of 20 segments, and all checks passed.
- **Cause:** The hub streamed without a file only if its cache was full.
- **Fix:** It does so after any disk error for a segment without a local file, and reports the failed creations.
- **Test:**
  `tests/simulation/test_unwritable_volumes.py::test_hub_with_a_read_only_cache_relays_segments_and_fails_the_checks`.
- **Cost:** Each such read fetches the segment from a peer again.
