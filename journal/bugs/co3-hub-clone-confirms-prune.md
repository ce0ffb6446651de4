# CO3: A hub's clone counts as the second hub of a prune (open)

- **Found by:** a model tester, on real processes at `91a5c58`.
- **Symptom:** a copy of hub-2 runs at another address while only hub-1 is up, and `prune` exits with 0. After hub-1
  loses its disk, all hubs list the segment again.
- **Cause:** `hub/sync.py` lets any poll with a member's token confirm records. Nothing ties it to the process at that
  member's address.
- **Suggested fix, not tried:** count a confirmation only from that process, and report two live processes of one
  member. Design it together with K1, which needs records from peers that cannot be dialled.
- **Test:**
  `tests/known_issues/test_cloned_nodes.py::test_prune_that_was_confirmed_beside_a_hub_clone_outlasts_a_disk_loss`,
  expected to fail.
