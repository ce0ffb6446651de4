# The limit counted a dead hub and its replacement

- **Found by:** A model tester.
- **Symptom:** The limit rose from 5.4 to 8.55 MB, and saving stopped.
- **Cause:** It was computed from consented caps, which included both hubs.
- **Fix:** The recorded number rises only to the limit of the present members.
- **Test:** `tests/simulation/test_cap_consent.py::test_replacement_of_a_dead_hub_neither_lowers_nor_raises_the_limit`.
- **Cost:** None.
