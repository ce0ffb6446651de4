# HD5: A hub with a full catalog disk refuses reads after a large prune

- **Found by:** a model tester, on real processes.
- **Symptom:** with two full catalog disks and 16,384 unrelated IDs pruned, a site that reached only those hubs pulled 0 of 30.
- **Cause:** peers repeat the batch that the hub could not store, so it cannot read the prunes beyond about 128 IDs.
  `may_forbid_read` then refuses every read, because one of them may name the segment.
- **Open:** serving would deliver pruned segments. The hub would have to read prunes beyond its vector
  and keep them in memory, without reporting them as stored (R2).
- **Test:** `tests/known_issues/test_catalog_damage.py::test_full_hub_serves_a_segment_after_a_large_unrelated_prune`.

## Given up

**Failed attempt:** a hub with unread prunes asked for a larger batch, of 1,024 IDs in the trial. The test, with 400 IDs, passed. With
1,500, reads were still refused, and the hubs received 1.38 MB of records in 10 simulated seconds instead of 0.16 MB, because
peers repeat the batch. A larger batch only moves the limit.
