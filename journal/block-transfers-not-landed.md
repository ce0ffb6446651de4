# Block transfers and compress-once: not landed

**Status: not landed.** Nothing here describes the product. The work missed all of its turnaround targets, was slower than
0.1.0 for small segments and for peaks of random bytes, and failed CI. Each figure is from one run (small segments: two).

**Problem.** A transfer is one unacknowledged body on one connection. With CUBIC and 0.05% loss, a save took 6 to 10 s. Replay
data shrinks about five times, but hubs store it raw.

## Design

- Segments travelled as acknowledged 2 MiB blocks, in ordinary requests, over up to 20 connections to a peer. The window
  allowed one second of data, or twice a block's latency. Only the last eighth of an upload was repeated early.
- The publishing site compressed each block once (zstd level 2). Hubs stored and sent the frames, and a receiving site decoded
  once. Caps still counted decoded bytes, because two hubs must reach one prune decision from their catalogs.
- Hubs asked each peer only for its own records, and sites followed three hubs.

## Figures

Round turnaround in seconds, p50 and p99, from `benchmarks.rounds` on virtual machines with tunnelled links. Differences under
about 20% are noise.

| Workload | Blocks | 0.1.0 | Target |
|---|---|---|---|
| Steady, random bytes | 1.33; 2.95 | 1.60; 4.81 | 0.6; 1.2 |
| Steady, replay data | 0.54; 1.47 | Not run | 0.35; 0.6 |
| Peak, random bytes (an earlier state, without stored compression) | 3.8; 41 | 2.8; 36 | 1.2; 8 |
| Peak, replay data (an earlier scheduler) | 0.95; 6.6 | 3.8; 42 | p99 of 2 |
| One save on a lossy WAN | 3.1; 8.3 | 7.5; 40 | p50 of 1.5 |
| Small segments, on one machine | 0.23-0.27; 0.53-0.64 | 0.10-0.15; 0.35-0.46 | Half the baseline's |

Replay data took 0.19 of the WAN bytes and hub disk. With 24 simulated hubs, a hub received each add once instead of 21.9 times.
Compression ratios were 5.00, 5.28 and 5.37 at levels 1, 2 and 3, and 8.79 with a reference from `next_observation` to
`observation`, which was not built because blocks would depend on each other.

## What failed

- At a peak, a hub's event loop used a whole core while its machine was half idle.
- More connections did not shorten the second hop: BBR paces each by its remembered share. Closing slow ones doubled the
  bytes of some second copies.
- A window of one second took a lossy route's latency for a queue, and one save needed 34.9 s.
- Timeouts became latency samples, which lengthened the next timeout, so downloads stalled after a partition.
- The existing transfer fault tests did not pass unchanged: one became an expected failure, and three limits were loosened.
- Hubs logged damaged replicas during a rolling upgrade. That was never explained.
- In CI, a test damaged three stored frames and expected a download to fail, which it did not. The hub's log shows that it had
  already found one of them damaged, 0.1 s after its start, so the test probably raced with the scrub. Its assertions on the
  adoption of files without rows had passed.
