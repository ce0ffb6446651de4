# RL6: A capped peer that a hub has never seen stops saving (open)

- **Found by:** a model tester, on real processes.
- **Symptom:** in a new network of three capped hubs, one stopped before another first started. Only 19 of 30 segments
  were saved, although each hub had `--allow-shrink`. Only a log line about release 0.1.0 gave the cause.
- **Cause:** `cap_consent._list_legacy_hubs` counts that peer as 0.1.0, so the hub does not publish its cap, and
  confirms no prune.
- **Suggested fix, not tried:** exempt a peer that has a `CapConsent` and is still active, because 0.1.0 publishes its
  cap without one.
- **Test:**
  `tests/known_issues/test_cap_limits.py::test_full_network_keeps_saving_if_a_hub_stopped_before_another_first_started`,
  expected to fail.
