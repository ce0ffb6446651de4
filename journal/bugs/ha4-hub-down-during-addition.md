# HA4: a hub that was down during `hub add` awaits the unstarted hub

[Majority starts](../quorum.md) have since fixed the listings and the sites' recoveries, whose tests are in `tests/simulation/test_unstarted_hubs.py`. The rest is part of EH6.

- **Found by** a model tester, on real processes.
- **Symptom:** that hub listed nothing until the added one started, although the manual promised otherwise.
- **Cause:** only a hub that had passed its rollback check could safely store a gate.
- **Given up:** the gate is removed, so this is a case of [FH2](fh2-unstarted-hub-stalls-recovery.md), and the manual says so.
- **Test:** an expected failure in `tests/known_issues/test_undetected_rollback.py`.
