# FH2: an added hub that has not started stalls listings and site recoveries

[Majority starts](../quorum.md) have since fixed the listings and the sites' recoveries, whose tests are in `tests/simulation/test_unstarted_hubs.py`. The rest is part of EH6.

- **Found by** a model tester, on real processes. The fixes of K7 and EH4 caused it. It is open.
- **Symptom:** after `hub add` without a start, and a restart of another hub, that hub listed nothing, a rebuilt site
  stayed in recovery, and `hub remove --dead` of the added hub needed `--abandon-last-copies`.
- **Cause:** a starting hub needs the answers of all members, and a site skips no hub while another is unconfirmed.
- **Attempt, undone:** a confirmed hub A stores a gate for the added hub J, once two other hubs report that they have never seen J.
  It then exchanges nothing with J until a third hub reports a durable record of its own contact. A starting A skips J
  if its disk has the gate and no contact, and every other hub is confirmed, synced and reports no contact.
- **Why it was safe:** any process that continued from that disk had the gate, and whichever hub opened it would report
  that. A wiped third hub meets J during its recovery, and a rolled-back one is unconfirmed. A wiped A has no gate, but
  neither it nor J becomes ready without the other hubs. J's release does not matter.
- **Rejected by reasoning:** the empty answer that a site gets (EH3). A joining hub could acknowledge records with one
  peer, whose rollback no running hub would reveal. [The design](../rollback-witnesses.md#removing-the-assumption) has more.

## Given up

The gate caused [HA2](ha2-gate-separates-last-hubs.md), in which nothing was saved and no hub could be removed. FH2 ends
when the added hub starts, so it is the lesser fault. The gate also did not help hubs that start together, networks with
fewer than three upgraded hubs, or a hub that was down during the addition ([HA4](ha4-hub-down-during-addition.md)).
The expected failures are in `tests/known_issues/test_undetected_rollback.py`.
