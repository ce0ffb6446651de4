# The transfer planner

**Status.** Every node uses `replayhub.transfer` for its downloads, [uploads](range-uploads.md), [batches](small-segments.md) and
[relays](relays.md). Every figure here is from a model or from simulated time, with the planner as first written.
[Performance](../docs/performance.md) has those of real links.

## Problem

At a full-size peak with a hub lost, 0.2.0 needs 18.7 s at p50 and 52 s at p99, because hub links are full. A prototype
with 12 relays needed 1.25 and 10.3 s, but it was told its link rates and had no faults. 0.2.0 also keeps a slow hub
whose rate has become its baseline, restarts uploads at byte 0, and uses one connection on a lossy link. The
[first block layer](block-transfers-not-landed.md) mixed its policy with I/O, so each guess cost a run on many machines.

## Design

One state machine for each node takes events with times, and returns instructions.

| Rule | Reason |
|---|---|
| Each direction has a window for the link, and one for each peer. Both hold 0.2 s of the measured rate. | An urgent range finds a short queue, and a slow peer gets few bytes. |
| A range is a sixth of the link's window, from 64 KiB to 2 MiB. | Loss limits each connection, and a closed tunnel loses its ranges. |
| After 0.5 s, an overdue range starts **one race** against another hub. Only the loser is avoided. | A timeout cannot tell a slow peer from a slow link. A race can. |
| A download races with other blocks where it can. | It then repeats nothing if its own link is at fault. |
| A probe measures a suspect peer, and the alternatives to a slow one. No block waits for it. | A hub that has always been slow is never overdue. |
| A transfer has one assembly for each ETag, or for each receiver of an upload, and continues the one that will finish first. | Uploads and differing stored files need no rule of their own, and a switch discards nothing. |
| After a hash mismatch, one sender's blocks at a time are replaced, relays first. | It identifies the sender without a list of block hashes. |
| A relay is asked once for each of its ranges. A refusal, or 0.5 s of waiting, diverts ranges to the hubs. | No messages about availability are needed. |

## Figures

`python -m benchmarks.transfer_model`. The model has 425 MB/s hubs and shares links chunk by chunk. It has **no slow start,
TLS, disk or CPU limit, and its senders have an ideal pacer**. Seeds 1 to 3 were used for tuning, and 11 to 15 exposed a
bug. Seeds 21 to 25 ran only on the final code. The bound with relays assumes unlimited hubs.

| Seconds, p50 / p99 | Turnaround | Fluid bound | Saves | Repeated bytes |
|---|---|---|---|---|
| `peak`, 12 relays, seeds 21 to 25 pooled | 0.58 / 11.3 | 0.47 / 11.1 | 0.57 / 1.79 | 0.27% |
| `peak`, no relay, the same | 11.4 / 44.3 | 6.2 / 33.4 | 0.55 / 1.80 | 0.04% |
| `steady`, no relay, seed 21 | 0.55 / 4.0 | 0.47 / 1.8 | 0.54 / 1.83 | 0.07% |

- **The first row is the best case seen.** With relays, p99 was 1.25 times the bound on seed 21 alone. On slightly earlier
  code it was 1.3 times on seeds 11 to 15, and 1.9 times on seed 2. The slowest rounds are at 500 Mbit/s sites.
- Without relays, p99 is 1.32 times the bound, for a target of 1.25. 39 of about 50,000 transfers failed and were started again.
- The planner takes 76 to 101 µs of CPU for each range, on a shared machine. A range is often smaller than 2 MiB.

One transfer of 40 MB at 1 Gbit/s. Each figure is the worst of ten start times of the fault, with cold and warm estimates.

| A fault adds, in seconds | Killed | Frozen | At 8 Mbit/s | Lying |
|---|---|---|---|---|
| Download, hub | 0.23 | 0.69 | 0.73 | 0.39 |
| Download, relay | 0.09 | 0.42 | 0.42 | 0.12 |
| Upload | 0.68 | **1.03** | **1.19** | |

An upload misses the target of 1 s when the fault comes at its end: it waits 0.5 s, and then repeats all of its 0.52 s.

## What each rule gains

Each row is one `--without` option. Peak figures are the p99 of seed 21 with relays, which is about its third slowest round.

| Rule | With | Without |
|---|---|---|
| `races` | A slow hub adds 0.62 s to a download | 10.9 s; a frozen one blocks it until the connection times out |
| `diversion` | Peak 12.9 s | 95 s |
| `route-windows` | Peak 12.9 s; a slow hub adds 0.73 s | 17.7 s; 41 s |
| `link-window` | 40 MB at 10 Mbit/s through tunnels that close every 20 s: 32 s | 39 s. **It gains no time at the peak** (11.7 s without it). |
| `small-ranges` | An upload through those tunnels: 33 s, 2.7% repeated | 39 s, 19% |
| `parallel-ranges` | A save at 5 MB/s for each connection: 1.8 s | 6.7 s |
| `probes` | The slowest of ten saves of 10 MB, with the preferred hub at 40 Mbit/s: 1.07 s | 2.56 s |
| `suspect-list`, which an upload passes to its hub | The same at 8 Mbit/s: 0.95 s | 1.49 s |
| `refusals` by senders, after 0.35 s | 0.28% repeated at the peak | 2.4% |
| `batches` | 5,000 files of 10 kB at 60 ms: 0.56 s | 1,000 of them: 1.34 s |

## What failed

- **First-come, first-served hubs.** Windows that follow delay starved the 500 Mbit/s sites, which got 12 MB/s of a fair 53.
  Fair queueing among clients, with refusals, lowered seed 1's p99 from 24.7 to 11.8 s. **The real sender must do both.**
- **Hubs that do not serve relays first.** p99 rose from 15.5 to 31.8 s on seed 2, and from 7.5 to 26.3 s on seed 3.
- **A higher delay target for a peer than for the link** (0.35 and 0.25 s) kept sites at their full home hub: 53.7 s against 46.4 s.
- **Subtracting the sender's queueing time from the link's delay** helped with relays (15.5 to 12.6 s, and 7.5 to 6.7 s),
  and hurt without (50 to 64 s, and 49 to 70 s). The default has no relay, so it was removed. It is the first lead for the tail.
- **Asking a relay again** after its refusal changed nothing.
- **Three refusals by every hub failed a transfer**, 106 times on seeds 11 to 15. The tuning seed had hidden it. A hub may now refuse for 10 s.
- **Avoiding a hub after one broken connection** restarted uploads elsewhere whenever a proxy closed its tunnels: 53 s against 33.
- **Races that always repeated the overdue range** cost 21% of a download after the link had slowed down. Uploads still pay that.

## The driver

`node/range_downloader.py` executes the instructions for prefetch, pulls, cache fills and repair. `IncomingSegment` writes
ranges as they arrive, and hashes them in order. The first version failed three existing tests, which delayed its landing:

| Test | Limit | First result |
|---|---|---|
| A backlog from hubs of 10, 5 and 100 MB/s, three downloads at a time | 26 s | 37 s. A download waited for its last ranges from the slow hubs. |
| Every hub becomes slow | No repeated byte | 21%. A race for the last ranges repeated them; the old loop resumed at an offset. |
| A suspension at 4 Mbit/s | 25% of the segment | 26%. The outstanding ranges finished. |

What the model assumed of senders exists: [native sending](native-sending.md), and [fair queueing](send-window.md) with
priorities, quick refusals and a header for the wait.

## What remains

- Hubs request all repair with `Priority.RESTORATION`, moves included. Only relays use `Priority.MOVE`.
- Behind a proxy that ignores `Range`, a node requests whole files, without races or suspension.
