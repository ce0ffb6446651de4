# RL6: A capped peer that a hub has never seen stops saving

- **Found by:** a model tester, on real processes.
- **Symptom:** in a new network of three capped hubs, one stopped before another first started. Only 19 of 30 segments
  were saved, although each hub had `--allow-shrink`. Only a log line about release 0.1.0 gave the cause.
- **Cause:** `cap_consent._list_legacy_hubs` counts that peer as 0.1.0, so the hub does not publish its cap, and
  confirms no prune.
- **Fix:** an active peer that has a `CapConsent` and no cancelled drain published that record itself, so it does not run 0.1.0.
- **Test:** `tests/simulation/test_cap_consent.py::test_full_network_keeps_saving_if_a_hub_stopped_before_another_first_started`.
- **Cost:** none. An unseen hub whose drain was cancelled still delays the cap.
