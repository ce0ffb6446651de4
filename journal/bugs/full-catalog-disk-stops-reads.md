# A hub with a full catalog disk stopped serving reads

- **Found by** a model tester, as a lead from reading. A model reproduced it in the simulator, not on real processes.
- **Symptom:** a site that reached only a segment's two holders could not pull it once both had failed to merge records
  for 30 s. If it also reached a hub with space, that hub relayed the segment.
- **Cause:** the [fix for stalled hubs](stalled-hub-stays-ready.md) made such a hub refuse every client request. A site
  also downloaded only from hubs with which it could sync.
- **Fix:** a hub whose only fault is a full catalog disk sends segments to sites, which check hashes and prunes themselves.
  For a listed segment, a site tries the hubs that answer but refuse to sync after all others.
- **Test:** `tests/simulation/test_stalled_catalog.py`.
- **Cost:** it served reads against records that it could not store, until a [later fix](full-catalog-reads.md).
  Listings and an operator's reads stay refused, because they depend
  on this hub's catalog alone. A site that can sync with no hub downloads on demand, without prefetch.
