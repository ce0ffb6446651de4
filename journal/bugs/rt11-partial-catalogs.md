# Hubs consented from half-merged catalogs

- **Found by:** A model tester.
- **Symptom:** 2,016 of 2,090 segments were pruned after a partition healed over slow links.
- **Cause:** Each hub checked the lower caps against its own partial total.
- **Fix:** The proposing hub merges everything that every member stores before it checks the total.
- **Test:** `tests/simulation/test_cap_consent.py::test_hubs_give_no_consent_before_they_have_merged_all_adds`.
- **Cost:** The limit falls automatically only while every member is ready and upgraded.
