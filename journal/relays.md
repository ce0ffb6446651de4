# Relays

[The manual](../docs/relays.md) says what a relay does. This file has the reasons, and what was measured on one machine.

## Problem

At a full-size peak, 0.2.0 needs 18.7 s at p50 and 52 s at p99, because the hubs' links are full while the sites' uplinks
are idle. A prototype with 12 of 40 sites as relays needed 1.25 and 10.3 s. It had no credentials, discovery, prunes or
faults. [The planner](transfer-planner.md) already assigns each range to a relay, so the rest was missing.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| How does a site prove itself? | A ticket: a hub computes a MAC of the site's name with a key that the relay process has announced. | Its hub token: a relay could then publish as that site. A call to a hub for each range: a round trip, and load on the hubs. A hub's signature with an expiry time: it needs two clocks to agree. |
| How does a cut-off relay learn of a revocation? | It need not. A ticket carries the relay's own monotonic time of its last announcement, and expires 45 s later. | Only the catalog's record, which a partition withholds. The relay checks that too. |
| Who certifies a relay? | Itself, anew at each start. A hub passes the certificate on, and a site trusts it in a client that reaches only that relay. | The network's CA: `site add` has no `ca.key`, the key would have to travel in the join code, and a hub on the same host would share its name. |
| Where is the list of relays? | In each hub's memory. Relays announce themselves to every hub each 5 s, and expire after 15 s. | Catalog records: they are kept forever, say nothing about liveness, and would show the ticket keys to every site. |
| How do sites agree on it? | Each sync response has a hash of the hub's list. A site asks again when that changes, and each 10 s for new tickets. | Polling alone: it is slower to agree, and adds messages to networks without relays. |
| Where is a compressed file kept? | As an open handle of the deleted temporary file. It is streamed, not sent natively, once the download has ended. | A second cache directory: a restart and a prune would each need a scan. |
| Does a publisher relay its own segment? | No. Every site omits it from that segment's relays. | It has no compressed file, and its outbox would become reachable from outside. |
| What is a relay believed? | Only bytes, for a file of the size that the catalog lists. | A relay's 410 would fail a download, a huge size would fill the cache, and an ignored `Range` would stop ranges for 10 minutes. |

## Groups

`python -m experiments.relay_groups VARIANT 21 22 23`: the planner's link model at the peak, 594 rounds. The site links' bound is 0.47 / 11.6 s.

| Variant | Turnaround, p50 / p99 |
|---|---|
| Weights by link rate, as in the prototype | 0.57 / 11.6 s |
| **Equal weights**, and groups that outlive their hub | 0.57 / 11.4 s |
| Groups that follow the sites to their next hubs | 0.57 / 11.4 s |
| Relays in only three of six regions, each for its own region | 0.61 / 16.4 s |
| The same, and **the other regions' sites each use one of those groups** | 0.59 / 12.2 s |

So a relay need not know its link's rate. Following a failover gained nothing, and would replace warm connections within a
region by new ones between regions.

## The product's nodes in simulated time

`tests/simulation/test_relays.py`, with segments and links that stand for 40 MB and 1 Gbit/s. Runs are deterministic.

- Six segments at once to nine sites, from hubs as slow as a site: 7.6 s without relays, and 4.3 s with four, which sent 51% of the bytes.
- Four sites, three of them relays, take 1.0 to 1.06 copies of each segment from the hubs (four seeds). With two relays, whose links
  then need longer than a range may wait, they take 1.4 to 1.6.
- One of two relays fails. A download of 0.39 s then takes longer by the following, and each of the next three by at most 0.12 s.

| Killed | Lacks the segment | Lies | Stalls, is paused or is unreachable |
|---|---|---|---|
| 0 s | 0.04 s | 0.20 s | 0.30 s |

## Real processes on four shared cores

`python -m benchmarks.rounds local --profile peak --hubs 3 --sites 10 --agents 10 --scale 0.1 --duration 50s --relays 4`, with 71 rounds.
**The cores were saturated**: sites waited for one during 20 to 33% of their time with work. Groups this small allow relays about 60% of the bytes.

| One run each | Relays | Turnaround, p50 / p99 | Saves, p50 | From relays |
|---|---|---|---|---|
| Before range uploads | 0 | 4.0 / 38.6 s | 2.7 s | |
| | 4 | 2.5 / 17.1 s | 2.3 s | 34% |
| With range uploads | 0 | 8.8 / 22.8 s | 8.8 s | |
| | 4 | 5.4 / 23.5 s, and 5.7 / 23.6 s | 4.9 and 5.4 s | 22 and 25% |
| The same, with relays that do not yield to their own saves | 4 | 6.8 / 21.3 s | 6.7 s | 31% |

**These runs do not show that relays carry most bytes.** The first guess was that relays refuse during their own saves, which are
frequent among ten sites. The last row refutes it as the main cause. A slower run that counted the reasons found that, at sites which are no relays,
the planner diverted 67% of the requested bytes to hubs without asking their relay. Relays refused 11%. A likely cause is that a wait
for a core counts as a route's delay, so that a window which a refusal has lowered never grows again. That was not verified.

## What failed

- **A restarted relay stayed unused for a minute.** A probe asked for a relay's last blocks, which it also gets last. The transfer
  ended first and cancelled the probe, and each probe doubled the interval. A relay's probe now asks for its first blocks, and
  a ping that succeeds again ends the suspicion. Not every ping does, because a relay can answer pings and stall ranges.
- **A relay could not start on a full disk**, because it wrote its certificate first. It now does that in the background.
- **The demo's segments are too small for a relay**, so the demo ends with one of 16 MB.
