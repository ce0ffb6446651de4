# AC10: `outbox discard` printed another site's segments as IDs to prune

- **Found by** a model tester, on real processes at 91a5c58.
- **Symptom:** an operator who followed the recall procedure for one site pruned a saved segment of another.
- **Cause:** cached copies for repair went through the outbox, and every outbox command took them for publications.
- **Fix:** they are uploaded from the cache directly.
- **Test:** `tests/simulation/test_attribution.py::test_cached_copy_of_another_site_does_not_enter_the_outbox`.
- **Cost:** while no two hubs can store the copy, it stays in the cache, which can evict it. The outbox used to take one such
  copy every 30 s.
