# `hub add` made a 0.1.0 hub prune that was offline during the upgrade

- **Found by:** A model tester.
- **Symptom:** The addition passed without `--allow-shrink`, and the hub pruned when it returned.
- **Cause:** A peer of an unknown release counted as upgraded for member changes, though not for cap changes.
- **Fix:** Both use one rule: a peer with a published cap counts as 0.1.0 until this hub has seen it run a later release.
- **Test:** `tests/simulation/test_cap_consent.py::test_member_change_waits_for_a_hub_that_was_offline_during_the_upgrade`.
- **Cost:** Such a hub must be started or removed before other member changes. With two of them dead, the first removal needs the flag.
