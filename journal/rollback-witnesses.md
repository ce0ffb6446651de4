# Which hubs a starting node must ask about its disk

This is the design of 0.2.0. [Majority starts](quorum.md) and [the hubs' catch-up](hub-starts.md) have replaced it. Its proofs still explain why a hub must be complete.

## Problem

One answer ended the rollback check, so a hub that had missed the later state let a snapshot pass (K7). The same check
waited without a limit for a reachable hub whose disk was stalled (SI7, HU4). A right answer outranks availability, but
one failed hub must not stop a site.

## What cannot be had

Take a node N, and a hub P that does not answer. In one history P died before N stopped. In the other, P was cut off
from all other hubs, N ran with P alone, and N was then rolled back. No running node can tell the two apart. So whatever
N does while one hub is down, it also does on such a snapshot. For a site, that is delivering. For a hub, it is saving,
syncing and serving segments to sites: after a power cut that one hub does not survive, all others are in this state.
Everything else waits for P.

## Options

They were compared by reasoning. Only the last was built, and its cost in speed was not measured.

| Option | Fault |
|---|---|
| Every node waits for all hubs | One failed hub and a restart stop the exchange. |
| Every node waits for all others but one | Of three hubs, a hub still asks only one. A site behind a firewall never starts. |
| A hub forwards the question to its peers | Misses chains of hubs, and hubs that only dial out. |
| Peers keep the latest copy from each hub | A wiped hub accepts the rolled-back state, which then replaces the evidence. |
| **Copies for each process, gossiped inquiries, and two stages for hubs** | See the costs. |

## Design

- Hubs send the states that they store to their peers, which keep those of a node's last eight processes. So a state
  that one connected hub has seen is on two within about a second. A recovering hub reads them again, and is no witness
  for a site until it has recovered.
- A site needs all hubs but one. A hub needs all others, since it acknowledges records with any single peer.
- If direct answers do not suffice, an inquiry spreads among the hubs, each of which adds its answer. That takes no
  readiness and no write, so neither a restart of all nodes nor a stalled disk blocks it.
- Until a hub has all answers it is *unconfirmed*. It serves sites, but lists nothing, and is no evidence for skipping a
  hub in `hub remove --dead` or in a recall. Site checks count it, or one failed hub would stop them.
- A reachable hub that does not answer delays each stage by at most 5 s.
- Hubs of earlier releases count when they answer directly. They neither copy nor relay, and they count as unconfirmed
  ([GC1](bugs/gc1-survivor-of-earlier-release.md)).

## What an unconfirmed hub is evidence for

What it holds is evidence. What it lacks is not.

| Use | Rule |
|---|---|
| Its drain, a site's skipping of a hub, `verify`, `prune ID --dry-run` | They wait or fail (EH1, EH4, EH6). |
| Cap prunes | It votes while at most one voter is silent (EH7). |
| Vouches, and holding a drained hub's records | They count: both describe its present disk. |
| `check-stop` | It counts present copies. A segment that only the silent hub lists is not checked, as without a rollback. |
| Look-ups for a prune by ID | They count: the operator's IDs are pruned whatever the answer. |

## Which waits are necessary

Each proof gives two histories in which every running node has the same disk and receives the same messages. A node must
act alike in both. The proofs assume that any two connected hubs that have joined can save and prune, that a node
recovers from any older disk, and that no clock decides (R3).

**Lemma.** Let hub A start while hub P is silent. In history 1, P died and A restarted. In history 2, A's disk was
captured at that stop. Then P ran again, A ran with P while the other hubs were cut off from both, and the two stored a
record r. P died, and A returned to the snapshot. The other hubs saw only an outage of A in both. A clean stop does not
help, since the snapshot contains its marker. Nor can a peer vouch for A: it was cut off.

| Wait | What history 2 would break without it |
|---|---|
| A lists nothing (EH6) | r is a prune that A applied and confirmed, and A lists the segment again (P5). |
| A site's recovery does not skip P (EH4, EH6) | The site was with A and P. It delivers a segment whose prune it had applied (P5), or later hands r's segment over twice as unseen (P3). |
| A's drain (EH1), and `hub remove --dead P` | r is an add. P has its last copy, and the removal reports that nothing is abandoned (P2). Only the operator can tell the histories apart, and does so with `--assume-no-rollback`. |
| A site's recovery skips only one hub, added ones included (EH3) | The added hub J started, was the second copy of P's record, and the site saw it. |
| A restarted site waits while two hubs are silent | Take the site for A, and those hubs for P. It hands over again what it had handed (P3). It uploads a segment that it had discarded, or that a replaced token published (K15), and no prune can undo a disclosure. |

The converse limits what can be detected. One failed hub must not stop a site, so in history 1 A serves sites (K7), and
with three hubs it votes on cap prunes (EH7). It then does so in history 2 too. Likewise, an offline site that accepts
loads, commits and discards after a restart accepts them after a rollback (ES5, K15).

### Removing the assumption

The lemma needs A to pair with P while no third hub sees it. A can promise on its disk not to do so. These options were
compared by reasoning, and only the last was built. It was undone.

| Option | Fault |
|---|---|
| A excludes any silent hub until a third hub has stored A's later state | A hub that returns cannot save with A alone, so a stall of listings becomes one of saving. With three hubs, one failed hub causes it. It also reopens a rollback: an empty disk has no promise, so A can be wiped, pair with P, and return to the snapshot. |
| The exclusion expires, and a peer vouches that A's outage was shorter | It rests on that peer's clock, which a paused machine stops. |
| A marker in volatile memory shows that the disk was not replaced | It does not survive a reboot or a new container. |
| An added hub refuses records until two hubs have seen it | A hub of an earlier release would not. |
| A excludes only an added hub that has never run ([FH2](bugs/fh2-unstarted-hub-stalls-recovery.md)) | If all other hubs are lost, A and that hub can neither save nor remove them ([HA2](bugs/ha2-gate-separates-last-hubs.md)). |

## Costs

- With two hubs down or cut off, a site that restarts only queues publications. Running sites are not affected.
- A hub that starts while another is down lists nothing until that one answers or is removed. The removal then needs
  `--assume-no-rollback`, and a `prune` by selector exits with 1. A prune by ID works.
- A hub sends each peer one more message a second under load, and one in 10 s when idle. It makes at most one more
  commit a second.

**Wrong guess.** A hub's first start was exempt at first, so that it could replace a dead hub. Added hubs recover, which
needs every member anyway, so the exemption only let a snapshot from before the first start pass.
