# FH2: an added hub that has not started stalls listings and site recoveries

- **Found by** a model tester, on real processes. The fixes of K7 and EH4 caused it. It is open.
- **Symptom:** after `hub add` without a start, and a restart of another hub, that hub listed nothing, a rebuilt site
  stayed in recovery, and `hub remove --dead` of the added hub needed `--abandon-last-copies`.
- **Cause:** a starting hub needs the answers of all members, and a site skips no hub while another is unconfirmed.
- **Rejected by reasoning, not built:** giving a starting hub the empty answer that a site gets for such a hub (EH3). A
  joining hub can acknowledge records with one peer. If that peer is then rolled back, no running hub has evidence of the
  start, and the records would be omitted silently. Undoing EH4 would deliver pruned segments, which is worse than a stall.
- **Left to try:** let an added hub acknowledge nothing until two other hubs store its `has_started`. The empty answer
  would then be safe, unless the added hub runs an earlier release.
- **Test:** `tests/known_issues/test_undetected_rollback.py::test_site_recovers_after_a_hub_restart_beside_an_unstarted_hub`.
