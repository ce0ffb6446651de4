# Unequal caps stopped saving below the limit

- **Found by:** A model tester.
- **Symptom:** After a hub's loss, 0 of 50 segments were saved, and 22 kept one copy.
- **Cause:** Placement filled both small hubs, and nothing moved a replica off a full home.
- **Fix:** A full hub moves replicas to hubs with space (`hub/offloading.py`). The limit is unchanged.
- **Test:**
  `tests/simulation/test_full_network.py::test_survivors_with_unequal_caps_restore_two_copies_and_keep_saving`.
- **Cost:** Extra transfers. A replica that is away from its home stays in the repair backlog.
