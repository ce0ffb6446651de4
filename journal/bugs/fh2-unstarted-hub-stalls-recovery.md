# FH2: an added hub that has not started stalls listings and site recoveries

- **Found by** a model tester, on real processes. The fixes of K7 and EH4 caused it.
- **Symptom:** after `hub add` without a start, and a restart of another hub, that hub listed nothing, a rebuilt site
  stayed in recovery, and `hub remove --dead` of the added hub needed `--abandon-last-copies`.
- **Cause:** a starting hub needs the answers of all members, and a site skips no hub while another is unconfirmed.
- **Fix:** a confirmed hub A stores a gate for the added hub J, once two other hubs report that they have never seen J.
  It then exchanges nothing with J until a third hub reports a durable record of its own contact. A starting A skips J
  if its disk has the gate and no contact, and every other hub is confirmed, synced and reports no contact.
- **Why it is safe:** any process that continued from that disk had the gate, and whichever hub opened it would report
  that. A wiped third hub meets J during its recovery, and a rolled-back one is unconfirmed. A wiped A has no gate, but
  neither it nor J becomes ready without the other hubs. J's release does not matter.
- **Rejected by reasoning:** the empty answer that a site gets (EH3). A joining hub could acknowledge records with one
  peer, whose rollback no running hub would reveal. [The design](../rollback-witnesses.md#removing-the-assumption) has more.
- **Tests:** `tests/simulation/test_unstarted_hubs.py`.
- **Cost:** one optional field in a hub's state, and two small values per added hub. An added hub must reach two
  upgraded hubs before its first sync, which delays it by a poll or two. Until then it is no second copy, so a lone hub
  cannot save with it while at least two others are down.

## Given up

Two hubs that start together still await J. Both may have been rolled back to before their contact with J, which only J
can reveal. A network with fewer than three upgraded hubs besides J stores no gate, because one failed hub would keep it
closed. The expected failure is in `tests/known_issues/test_undetected_rollback.py`.
