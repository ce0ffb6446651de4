# EH3: Added hubs counted as failed witnesses

[Majority starts](../quorum.md) have since replaced this fix: a hub that has never started is no voter. Its tests remain.

- **Found by:** a model tester, on real processes.
- **Symptom:** a restarted site neither saved nor delivered beside one dead and one joining hub, or two added hubs that
  had not started.
- **Cause:** a site needs all members but one, and no recovering hub answered, because it may have lost states.
- **Fix:** an added hub answers during its first recovery, unless a peer has shown it a generation of another disk. A
  ready hub gives an empty answer for an added hub of whose start it has no evidence. Such a hub has served no site,
  because its recovery needs every member. A starting hub needs [more evidence](fh2-unstarted-hub-stalls-recovery.md),
  since a joining hub can acknowledge records.
- **Test:** `tests/simulation/test_unconfirmed_hubs.py::test_site_restarts_while_added_hubs_have_yet_to_join`.
  `test_wiped_added_hub_is_no_witness_for_a_site` guards the limit.
- **Cost:** a copy of a site's state counts only once it is on a hub that has joined.
- **Given up:** a site's recovery still counts added hubs as absent, because such a hub and the silent one may hold the
  only copies of a record. See [the proof](../rollback-witnesses.md#which-waits-are-necessary).
