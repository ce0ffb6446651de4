# A hub that had yet to start stopped all cap prunes

- **Found by:** A model tester.
- **Symptom:** A new cap was never published, so a full network stopped saving.
- **Cause:** The hub counted as one that may run 0.1.0.
- **Fix:** Only a peer with a published cap can prune under 0.1.0, so no other unseen peer is awaited.
- **Test:** `tests/simulation/test_cap_consent.py::test_raised_cap_does_not_wait_for_an_added_hub_to_start`, and the test after it.
- **Cost:** A first cap that an unseen 0.1.0 hub published in a partition is not awaited.
