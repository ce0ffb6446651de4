# EH5: A rebuilt hub did not read its peers' copies of disk states

- **Found by:** a model tester, on real processes.
- **Symptom:** a rolled-back site that dialled only that hub delivered 4 of 4 committed segments as unseen.
- **Cause:** peers returned only the states that nodes had stored at them. A hub that found its rollback during the
  check read none.
- **Fix:** peers also return their copies, and a hub asks again whenever a recovery begins.
- **Test:**
  `tests/simulation/test_unconfirmed_hubs.py::test_recovered_hub_reveals_the_rollback_of_a_site_that_dialled_only_it`.
- **Cost:** one optional field in `DiskEvidence`, and one more request to each peer per recovery.
