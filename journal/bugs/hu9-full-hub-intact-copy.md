# HU9: a full hub's intact replica stayed lost

- **Found by** a model tester, on real processes at 91a5c58.
- **Symptom:** files that were readable again stayed reported as lost, with a prune as the offered remedy.
- **Cause:** a missing replica became held only by writing a new copy, which needs space and an active hub.
- **Fix:** the file is synced, hashed from the disk and counted in place.
- **Test:** `tests/simulation/test_single_copies.py::test_full_hub_counts_its_replica_again_once_it_is_readable`.
- **Cost:** none known.
