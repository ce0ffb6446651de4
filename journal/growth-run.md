# The growth target on separate machines

## Questions

One machine can start 24 hubs and 200 sites, but cannot decode 167 MB/s for each site, and has no delay. So:

1. Do 224 nodes start together, and save and deliver 15,000 segments of 40 MB an hour, with two hubs down and a third killed?
2. How far is p99 turnaround from 2 s, and which part of a round is last?

## Method

`benchmarks.rounds --profile growth --payload crop_int16 --topology-seed 101` on 224 virtual machines: hubs with 4 cores and 3.4 Gbit/s, and sites with
2 cores, 8 GiB and 0.5 to 2.5 Gbit/s. Round trips are 10 ms within each of 8 regions and 60 ms between them, with BBR and an MTU of 60,000. The load lasts
70 s, of which 10 are not timed. Two hubs are killed at its start, and the busiest remaining one after 40 s. Each row is one run, on its own set of machines.

## Result

**The answer to the first question is yes:** every round finished, and the harness verified 224,700 and 216,461 deliveries. **p99 misses its 2 s.**

| Seconds, p50 / p99 | c6300c7, seed 501 | 2406f90, seed 502 | Limit of the links |
|---|---|---|---|
| **Turnaround** | 2.40 / 8.62 | **2.08 / 5.03** | 0.15 / 0.17 |
| Queued at its site | 0.43 / 1.9 | 0.41 / 1.0 | |
| Saved | 1.42 / 5.7 | 1.11 / 3.9 | 0.15 / 0.17 |
| From then until half of the sites have it | 0.70 / 2.0 | 0.44 / 1.5 | 0.07 / 0.16 |
| Until 90% have it | 1.26 / 2.7 | 0.81 / 2.5 | 0.07 / 0.16 |
| Until the last has it | 3.83 / 9.0 | 1.67 / 3.9 | 0.07 / 0.16 |
| A round's wait for the network, apart from its save | 0 / 0 | 0 / 0 | 0 |
| A round's pull | 1.96 / 8.6 | 1.89 / 5.0 | |

| Second run, until 90% have a segment: % of the time | Sending or receiving | Event loop | Disk | Waiting for a core | Other waiting | Cores |
|---|---|---|---|---|---|---|
| A hub | 25-27 | 46-50 | 1-2 | 5-6 | 42-47 | 0.8 |
| A site | 10-11 | 10-11 | 1 | 3-4 | 67-74, and 8-16 for hubs | 0.3-0.4 |

In the first run, a site needed four or five requests for a file of 2.5 MB, and spread them over all hubs. A busy hub then got smaller ranges, and a
save raced up to eleven hubs. Between the runs, the [planner's fixes](restored-tests.md) and ranges of 4 MiB were merged. Their gains were not measured apart.

## What stands in the way

- **A pull's size.** The slowest rounds are handed 200 to 270 segments, or 8 to 11 GB, which the harness reads in full. A site of 8 GiB keeps only a part
  decoded, so its agent decodes the rest on two cores ([the cost](decoding-agents.md)). **The run understates this:** it starts empty, so the median round grew from
  1.3 to 2.9 s, and a slow agent's real period of 5 minutes has 1,300 segments. No machine of this size decodes 52 GB in 2 s.
- **Saves** take twice as long as with six hubs. Hubs' event loops are half busy on average, a site's cores decode for its pull meanwhile, and
  each pair of hubs carries a second copy only every two minutes, so most begin on cold connections. The second run had no traces to divide the time among these.
- When all 224 nodes start at once, 11 hubs closed connections beyond their limit for those without a token. The nodes retried, and the load began within a minute.
