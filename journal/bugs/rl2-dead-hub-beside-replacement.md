# RL2: The limit counts a dead hub beside its smaller replacement (open)

- **Found by:** a model tester, on real processes.
- **Symptom:** one of four hubs of 4 MB got a replacement of 3.9 MB. All caps were then lowered to 2 MB with
  `--allow-shrink`. The limit became 3.6 MB instead of 2.7 MB, more than three hubs hold twice, so segments kept one
  copy after a hub's loss.
  `status --check` fails before that loss, and names the dead hub.
- **Cause:** `capacity.find_adoptable_caps` adds the dead hub's whole cap to the caps of all members.
- **Suggested fix, not tried:** reduce the dead hub's share by the caps of the hubs that were added since its removal.
- **Test:** `tests/known_issues/test_cap_limits.py::test_lower_caps_do_not_count_a_dead_hub_beside_its_replacement`,
  expected to fail.
