# Which hubs a starting node must ask about its disk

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
- Hubs of earlier releases count when they answer directly. They neither copy nor relay, and they count as confirmed.

## What an unconfirmed hub is evidence for

What it holds is evidence. What it lacks is not.

| Use | Rule |
|---|---|
| Its drain, a site's skipping of a hub, `verify`, `prune ID --dry-run` | They wait or fail (EH1, EH4, EH6). |
| Cap prunes | It votes while at most one voter is silent (EH7). |
| Vouches, and holding a drained hub's records | They count: both describe its present disk. |
| `check-stop` | It counts present copies. A segment that only the silent hub lists is not checked, as without a rollback. |
| Look-ups for a prune by ID | They count: the operator's IDs are pruned whatever the answer. |

## Costs

- With two hubs down or cut off, a site that restarts only queues publications. Running sites are not affected.
- A hub that starts while another is down lists nothing until that one answers or is removed. The removal then needs
  `--abandon-last-copies`, and a `prune` by selector exits with 1. A prune by ID works.
- A hub sends each peer one more message a second under load, and one in 10 s when idle. It makes at most one more
  commit a second.

**Wrong guess.** A hub's first start was exempt at first, so that it could replace a dead hub. Added hubs recover, which
needs every member anyway, so the exemption only let a snapshot from before the first start pass.
