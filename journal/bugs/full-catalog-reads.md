# A hub served reads against a revocation or prune that it could not store

- **Found by** a model, as a cost of an [earlier fix](full-catalog-disk-stops-reads.md). Reproduced in the simulator only.
- **Symptom:** a hub with a full catalog disk sent segments to a suspended site, and sent a segment after its prune.
- **Cause:** it forgot the records of a merge that failed.
- **Fix:** it keeps their pruned IDs and the names whose access changes in memory, and answers such reads with 503. Peers
  repeat only the first batch, so it refuses all reads by clients while a peer has further settings or prunes.
- **Test:** `tests/simulation/test_stalled_catalog.py::test_hub_sends_no_segment_against_a_record_that_it_cannot_store`.
- **Cost:** such a hub serves no client once it lacks over about 128 pruned IDs or settings, and none whose token was
  renewed meanwhile.
