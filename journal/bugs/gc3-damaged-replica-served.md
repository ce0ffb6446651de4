# GC3: a hub served a replica that it knew was damaged

- **Found by** a model tester, on real processes at `ca78697`.
- **Symptom:** with a read-only `data/segments`, a site that reached only that hub downloaded the damaged bytes 82 times in
  45 s, and never got the segment.
- **Cause:** only the move to `quarantine/` kept a damaged file from being served, and it failed.
- **Fix:** the hub remembers such a file until it changes or verifies, and serves a peer's copy instead. After a restart,
  the first receiver's report makes it find the damage again.
- **Test:** `tests/simulation/test_unwritable_volumes.py::test_hub_serves_an_intact_copy_if_it_cannot_quarantine_its_damaged_replica`.
- **Cost:** none.
