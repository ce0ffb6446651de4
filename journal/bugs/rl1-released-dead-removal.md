# RL1: A dead removal made by `91a5c58` lowers the limit after the upgrade

- **Found by:** a model tester, on real processes.
- **Symptom:** four hubs of 4 MB held 4.5 MB when one was removed as dead. After the upgrade and a recall of 1.5 MB, the
  limit fell from 5.4 to 3.6 MB, and further saves pruned 15 of 50 segments. With a removal by this release, none was
  pruned.
- **Cause:** the old record lacks `is_dead`, so `capacity.find_adoptable_caps` treats the removal as a drain.
- **Failed fix:** a positive cap in the member's `CapConsent` marked it as dead. That missed a hub without a cap.
- **Fix:** a removed member counts as dead unless its record says `is_dead=False`, which only this release writes.
- **Test:** `tests/simulation/test_cap_consent.py::test_dead_removal_of_the_previous_release_keeps_the_limit`.
- **Cost:** a drain that a hub of an earlier release completes before the limit has fallen also keeps the limit, until it is
  repeated with `--allow-shrink`.
