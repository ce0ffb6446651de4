# K22: a truncated replica counted until the scrub

- **Found by** a model that read the journal and the documents, which admitted it.
- **Symptom:** the row stayed held, and nothing started a repair, for up to a whole scrub pass.
- **Cause:** a start compared only names, and nothing else looked at an unread file.
- **Fix:** each replica is opened and its size compared at the start, and then periodically.
- **Test:** `tests/simulation/test_single_copies.py::test_truncated_replica_is_repaired_before_the_scrub`.
- **Cost:** this undoes a saving in [catalog-at-scale.md](../catalog-at-scale.md). At 6,000 files a second, the checks fail
  for a calculated 2 minutes after the start of a hub with 700,000 replicas.
