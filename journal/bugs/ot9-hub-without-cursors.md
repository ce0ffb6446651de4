# A rebuilt hub selected victims without an offline site's cursors

- **Found by:** A model tester.
- **Symptom:** Unlearned segments were pruned before committed ones.
- **Cause:** With a site offline no hub had all recent reports, so the first name selected.
- **Fix:** Hubs that have an old report select before those that have none.
- **Test:** `tests/simulation/test_cap_prunes.py::test_new_hub_without_the_cursors_of_an_offline_site_does_not_select_the_victims`.
- **Cost:** Such a hub waits longer. It still selects if no other hub prunes in that time.
