# A site with a full disk answered 507 to reads of uncached segments

- **Found by** a model tester, on real processes. A model reproduced it in the simulator.
- **Cause:** a site served a read only from a file, although hubs [already streamed](hu8-full-hub-refuses-reads.md) without one.
- **Fix:** sites use the same code, within `download_rate_limit`. A pull still hands over only cached segments, so the
  others stay pending until there is space.
- **Test:** `tests/simulation/test_unwritable_volumes.py::test_site_with_a_full_disk_relays_an_uncached_segment`.
- **Cost:** each such read downloads the segment again.
