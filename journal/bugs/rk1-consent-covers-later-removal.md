# Consent to one removal covered the removal of its replacement

- **Found by:** A model tester.
- **Symptom:** A dead hub got a smaller replacement, which died too. `--allow-shrink` for the first removal lowered the limit by both.
- **Cause:** While the recorded limit was above that of the caps, no new cap was recorded, so its removal was no reduction.
- **Fix:** The record keeps its limit, and takes each cap that has risen.
- **Test:** `tests/simulation/test_cap_consent.py::test_consent_to_one_removal_does_not_cover_the_removal_of_its_replacement`.
- **Cost:** One more record for each such change.
