# RM1: an upload that was never saved pruned the tolerance (partly open)

- **Found by** a model tester, on real processes. The second fix for RT14 had caused it.
- **Symptom:** two hubs of 10 MB held 9.2 MB. After the upgrade, a queued segment of 2 MB pruned 2 of 92, and stayed queued.
- **Cause:** every refusal suspended the tolerance, on which upgrades and lower caps rely.
- **Fix:** it is suspended only if the prune would admit the upload. Removing the rule would bring back the stall of seed 427.
- **Open:** an upload of that size that is invalid or never repeated still prunes the tolerance.
- **Tests:** `tests/simulation/test_full_network.py`: `test_upload_that_no_prune_would_admit_prunes_nothing_within_the_tolerance`,
  and `test_abandoned_upload_prunes_nothing_within_the_tolerance`, expected to fail.
