# A cap that was raised during an upgrade made 0.1.0 hubs prune

- **Found by:** A model tester.
- **Symptom:** About 50 of 190 saved segments were pruned when the first upgraded hub started with a higher cap.
- **Cause:** The hub published its cap at once. Release 0.1.0 ignores consent, and a larger peer lowers its limit.
- **Fix:** A hub publishes a cap only once it has seen every member run a later release. Member changes without
  `--allow-shrink` are refused while a capped network has a hub that is known to run 0.1.0.
- **Test:** `tests/simulation/test_cap_consent.py::test_changes_wait_for_the_upgrade_of_hubs_that_ignore_consent`.
- **Cost:** A new cap affects the limit only after the upgrade. Until then its hub confirms no cap prune.
