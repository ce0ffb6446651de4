# The upgrade of a full 0.1.0 network pruned

- **Found by:** The model that redesigned the caps suspected it. A run on real processes did not finish on a loaded machine.
- **Symptom:** At the most that 0.1.0 retains, six hubs of 25 TB had an excess of 30.7 GB after the upgrade (computed).
- **Cause:** 0.1.0 tolerated 256 segments above the limit of each hub, and its successors 256 in all.
- **Fix:** The tolerance is always 2.5% of the limit, the most that any release tolerated.
- **Test:** `tests/simulation/test_cap_consent.py::test_upgrade_keeps_what_the_first_release_tolerated_on_each_hub`.
- **Cost:** A large full network holds up to 2.5% more, as small ones already did.
