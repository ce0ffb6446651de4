# A restored `hub.toml` lowered the limit

- **Found by:** A model tester.
- **Symptom:** The limit fell from 18 to 1.8 MB, and later uploads caused the prune of 50 segments.
- **Cause:** The outdated cap pruned nothing at once, so the hubs adopted it.
- **Fix:** A cap that is published after a recovery lowers the limit only with `--allow-shrink`.
- **Test:** `tests/simulation/test_cap_consent.py::test_outdated_cap_of_a_recovered_hub_does_not_lower_the_limit`.
- **Cost:** The hub obeys the outdated cap, so it may fill up. `status` then names it.
