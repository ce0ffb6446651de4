# RL2: The limit counts a dead hub beside its smaller replacement

- **Found by:** a model tester, on real processes.
- **Symptom:** one of four hubs of 4 MB got a replacement of 3.9 MB. All caps were then lowered to 2 MB with
  `--allow-shrink`. The limit became 3.6 MB instead of 2.7 MB, more than three hubs hold twice, so segments kept one
  copy after a hub's loss.
  `status --check` fails before that loss, and names the dead hub.
- **Cause:** `capacity.find_adoptable_caps` adds the dead hub's whole cap to the caps of all members.
- **Fix:** each dead hub is paired with one that is not among its `successors`, and only the larger cap of the two counts. The
  removal alone thus never lowers the limit, and a lower limit is still adopted only if the segments fit it.
- **Rejected on paper:** ending the dead hub's share when any hub joins, because a small hub would then lower the limit.
- **Test:** `tests/simulation/test_cap_limits.py::test_lower_caps_do_not_count_a_dead_hub_beside_its_replacement`.
- **The first fix was incomplete:** a removal with `--abandon-last-copies` records no `successors`, and they include a replacement
  that was added first. Every dead removal now records `peer_names`, the hubs that had started, and the pairing uses those.
  Earlier releases ignore the field.
