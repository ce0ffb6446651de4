# A void hub of an earlier release was removed without a drain

- **Found by:** A model tester, by reading.
- **Symptom:** In the simulator, two such hubs were removed with their replicas when a partition ended.
- **Cause:** Only a hub itself set `has_started`, and earlier releases do not know that field.
- **Fix:** Every upgraded hub also sets it for the peers that it has dialled. See [the design](../setting-order.md).
- **Test:** `test_void_hubs_drain_before_their_removal` in `tests/simulation/test_change_order.py`.
- **Cost:** Up to one record from each member for each added hub. A void hub that no upgraded hub has dialled is still
  removed at once, because it looks like one that a stolen token added. `hub import` recovers its disk.
