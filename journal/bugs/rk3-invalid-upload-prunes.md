# An invalid upload pruned saved segments

- **Found by:** A model tester.
- **Symptom:** One large PUT of zeros was refused for lack of space, and a network below its limit pruned for it.
- **Cause:** A refused upload above 7.5% of the cap counted towards the limit by its declared size.
- **Failed fix:** The hub first verified the body. A valid upload that was [never retried](rl4-abandoned-upload-prunes.md) still pruned.
- **Fix:** An unsaved upload never counts towards the limit.
- **Test:** `tests/simulation/test_full_network.py::test_invalid_upload_that_exceeds_the_transit_space_prunes_nothing`.
- **Cost:** [RT14](rt14-large-segments.md) is open again for segments above a tenth of a cap.
