# An invalid upload pruned saved segments

- **Found by:** A model tester.
- **Symptom:** One large PUT of zeros was refused for lack of space, and a network below its limit pruned for it.
- **Cause:** A refused upload above 7.5% of the cap counted towards the limit by its declared size.
- **Fix:** The hub first verifies the body, without storing it. An upload above the limit is not counted, so it hides no smaller one.
- **Test:** `tests/simulation/test_full_network.py::test_invalid_upload_that_exceeds_the_transit_space_prunes_nothing`.
- **Cost:** Such a refusal takes a whole transfer.
