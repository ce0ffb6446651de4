# A void hub of an earlier release was removed without a drain

- **Found by:** A model tester, by reading.
- **Symptom:** In the simulator, two such hubs were removed with their replicas when a partition ended.
- **Cause:** Only a hub itself set `has_started`, and earlier releases do not know that field.
- **Fix:** Every upgraded hub also sets it for the peers that it has dialled. See [the design](../setting-order.md).
- **Test:** `test_void_hubs_drain_before_their_removal` in `tests/simulation/test_change_order.py`.
- **Cost:** Up to one record from each member for each added hub. A void hub that no upgraded hub has dialled is still
  removed at once, because it looks like one that a stolen token added. `hub import` recovers its disk.

## Given up

In `91a5c58`, `_resolve_grant` reads every void hub as removed, and the void hub itself runs that code, so it starts no drain.
An upgraded hub that has never dialled it has the same records as for a hub that a stolen token added and never started.
Keeping that one a member would leave the thief a valid hub token. 0.1.0 records no authorization, so its additions are never void.
A failed reissue voids nothing only if [both its hub and its command are upgraded](operator-lock-out.md).
