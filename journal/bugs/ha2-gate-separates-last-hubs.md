# HA2: the last hub and an added one never synced

- **Found by** a model tester, on real processes. The attempted fix of [FH2](fh2-unstarted-hub-stalls-recovery.md) caused it.
- **Symptom:** two of three hubs were lost between `hub add` and the added hub's start. Nothing was saved, and
  `hub remove --dead --abandon-last-copies` failed.
- **Cause:** only a third hub or a change of members opened the gate for the added hub, and a change needs two hubs.
- **Fix:** the gate is removed, with `HubState.first_contacts`. No release had either.
- **Test:** `tests/simulation/test_unstarted_hubs.py::test_added_hub_replaces_two_hubs_that_were_lost_before_its_start`.
- **Cost:** FH2 is open again.
