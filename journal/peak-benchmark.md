# The peak benchmark

**Problem.** The round benchmark had only a steady load, under which 0.2.0 looked fast. Bursts and a lost hub fill the
hubs' links, and nothing showed by how much, or what an ideal system would need. [The method](../benchmarks/README.md)
now has profiles, limited links, a fluid bound and a table of where the time goes.

**Finding.** 0.2.0 takes 3.4 to 5.9 times the bound at p50. Hub links are the limit: they are 89 to 98% busy from the
first burst on (seed 1), while sites use about 38% of theirs. Even the bound without relays is 23 to 38 s at p99, so
0.3.0 must send fewer bytes, or send them from more places.

## 0.2.0 on one machine

```sh
python -m benchmarks.rounds local --profile peak --scale 0.012 --seed 1 --payload random  # In 0.2.0's environment.
```

6 hubs, 40 sites and 150 agents on 7 cores of a virtual machine, with data in tmpfs. Segments average 480 kB, hubs have
41 Mbit/s, and sites 6 to 30. The kernel has no netem, so there is no delay or loss. **Each row is one run, on cores that
were nearly saturated**: a run used 4.3 cores, and the hypervisor took about a quarter of the time. No promise was broken.
Seconds, p50 / p99; a round that exceeds 120 s is infinite.

| Run | Turnaround | (a) | (b) | Complete pull | Unfinished | Bound | Site-link bound |
|---|---|---|---|---|---|---|---|
| `random`, seed 1 (9.3 GB at full size) | 34.9 / inf | 4.3 / 23.8 | 34.9 / inf | 41.3 / inf | 12 of 200 | 10.1 / 37.8 | 0.32 / 14.5 |
| `crop_int16`, seed 1 | 37.5 / inf | 5.0 / 21.8 | 37.5 / inf | 42.3 / inf | 15 of 200 | 10.1 / 37.8 | 0.32 / 14.5 |
| `random`, seed 4 (8.4 GB) | 11.5 / 107 | 3.5 / 21.6 | 11.1 / 107 | 18.2 / 107 | 0 of 193 | 2.0 / 23.4 | 0.32 / 7.1 |
| `random`, seed 1, `--hubs 3 --sites 10 --scale 0.04` | 25.6 / inf | 3.5 / 28.1 | 25.4 / inf | 39.1 / inf | 9 of 203 | 7.2 / 39.7 | 0.32 / 9.2 |
| The same with libtorrent 2.1.1, on disk | 5.0 / 91 | 4.4 / 10.1 | 0.2 / 91 | | 0 of 203 | 7.2 / 39.7 | 0.32 / 9.2 |

The bound counts only the links: each site downloads the stored bytes oldest first, at its own rate or its fair share of
the running hubs. `crop_int16` gains nothing, because 0.2.0 stores raw bytes. It also sent them raw here, probably because it
compresses only on a link that it has measured as slow, with transfers of 4 MB or more. At full size it may compress some.

### Where the time goes: `random`, seed 1

Seconds from a segment's round until it is saved, and then from its save:

| phase | figure | count | p50 | p99 | max | bound p50 | bound p99 | site-link bound p50 | site-link bound p99 |
|---|---|---|---|---|---|---|---|---|---|
| all | saved | 231 | 4.31 | 23.8 | 43.7 | 0.318 | 1.60 | 0.318 | 1.60 |
| all | then at half of the sites | 231 | 32.2 | 95.2 | 96.4 | 17.4 | 45.8 | 0.569 | 3.04 |
| all | then at 90% | 231 | 63.4 | 150.7 | 160.6 | 18.4 | 47.6 | 11.0 | 24.4 |
| all | then at the last | 231 | 83.3 | 178.0 | 188.8 | 18.5 | 48.5 | 12.8 | 25.8 |
| steady | saved | 30 | 1.99 | 12.2 | 12.2 | 0.318 | 1.27 | 0.318 | 1.27 |
| steady | then at half of the sites | 30 | 4.91 | 8.77 | 8.77 | 1.82 | 5.91 | 0.320 | 1.15 |
| steady | then at 90% | 30 | 10.8 | 28.2 | 28.2 | 1.82 | 5.91 | 1.63 | 4.77 |
| steady | then at the last | 30 | 15.3 | 61.1 | 61.1 | 1.82 | 5.91 | 1.63 | 4.81 |
| burst | saved | 80 | 3.53 | 26.4 | 26.4 | 0.318 | 1.60 | 0.318 | 1.60 |
| burst | then at half of the sites | 80 | 19.3 | 85.7 | 85.7 | 13.0 | 24.3 | 0.606 | 2.40 |
| burst | then at 90% | 80 | 49.1 | 153.1 | 153.1 | 13.6 | 25.5 | 9.68 | 18.5 |
| burst | then at the last | 80 | 65.7 | 188.8 | 188.8 | 13.6 | 25.5 | 10.9 | 20.2 |
| after_burst | saved | 23 | 7.13 | 22.9 | 22.9 | 0.318 | 2.24 | 0.318 | 2.24 |
| after_burst | then at half of the sites | 23 | 39.9 | 95.6 | 95.6 | 19.8 | 25.5 | 0.320 | 2.10 |
| after_burst | then at 90% | 23 | 77.1 | 160.6 | 160.6 | 21.2 | 26.8 | 13.6 | 19.5 |
| after_burst | then at the last | 23 | 98.5 | 177.3 | 177.3 | 21.2 | 26.8 | 14.9 | 21.3 |
| hub_loss | saved | 78 | 3.54 | 43.7 | 43.7 | 0.318 | 1.60 | 0.318 | 1.60 |
| hub_loss | then at half of the sites | 78 | 60.9 | 96.4 | 96.4 | 33.5 | 45.8 | 1.33 | 3.28 |
| hub_loss | then at 90% | 78 | 105.0 | 145.1 | 145.1 | 35.3 | 47.6 | 17.8 | 24.6 |
| hub_loss | then at the last | 78 | 119.4 | 155.7 | 155.7 | 36.3 | 48.6 | 19.3 | 26.1 |
| after_loss | saved | 20 | 7.54 | 10.9 | 10.9 | 0.318 | 1.02 | 0.318 | 1.02 |
| after_loss | then at half of the sites | 20 | 44.8 | 74.8 | 74.8 | 38.2 | 43.3 | 0.311 | 0.410 |
| after_loss | then at 90% | 20 | 72.0 | 112.4 | 112.4 | 39.8 | 45.0 | 15.1 | 21.4 |
| after_loss | then at the last | 20 | 92.6 | 117.0 | 117.0 | 41.0 | 46.0 | 16.5 | 22.9 |

The mean node, while it has work and until 90% of the sites have the segment:

| nodes | phase | with work % | sending or receiving % | computing % | on disk % | waiting for a core % | waiting for a full hub link % | waiting for a failed node % | other waiting % | out MB/s | in MB/s | node cores | agent cores |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| hubs | steady | 85 | 63 | 16 | 0 | 10 | 0 | 0 | 26 | 2.78 | 0.748 | 0.219 | 0.000 |
| hubs | burst | 100 | 89 | 20 | 0 | 8 | 0 | 0 | 3 | 4.51 | 1.29 | 0.298 | 0.000 |
| hubs | after_burst | 100 | 92 | 18 | 0 | 5 | 0 | 0 | 3 | 4.71 | 1.03 | 0.267 | 0.000 |
| hubs | hub_loss | 100 | 94 | 19 | 0 | 3 | 0 | 0 | 3 | 4.81 | 1.34 | 0.287 | 0.000 |
| hubs | after_loss | 100 | 98 | 17 | 0 | 2 | 0 | 0 | 0 | 5.01 | 0.904 | 0.261 | 0.000 |
| sites | steady | 70 | 33 | 4 | 0 | 13 | 38 | 0 | 16 | 0.030 | 0.335 | 0.051 | 0.002 |
| sites | burst | 100 | 37 | 5 | 0 | 15 | 43 | 0 | 5 | 0.054 | 0.537 | 0.078 | 0.010 |
| sites | after_burst | 100 | 40 | 6 | 0 | 13 | 43 | 0 | 3 | 0.038 | 0.590 | 0.083 | 0.010 |
| sites | hub_loss | 99 | 37 | 6 | 0 | 11 | 49 | 0 | 2 | 0.061 | 0.529 | 0.082 | 0.015 |
| sites | after_loss | 100 | 38 | 6 | 0 | 12 | 50 | 0 | 0 | 0.034 | 0.547 | 0.085 | 0.010 |

The sites that were most often last, and their time after 90% had the segment. Rates are those at full size:

| seed | site | Mbit/s | home hub | its sites | times last | tail seconds | sending or receiving % | computing % | on disk % | waiting for a core % | waiting for a full hub link % | waiting for a failed node % | other waiting % |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | site-18 | 1000 | hub-2 | 10 | 54 | 147.4 | 31 | 6 | 0 | 7 | 59 | 0 | 2 |
| 1 | site-5 | 1000 | hub-1 (killed) | 12 | 32 | 147.7 | 35 | 6 | 0 | 12 | 53 | 0 | 0 |
| 1 | site-15 | 1000 | hub-2 | 10 | 32 | 103.4 | 37 | 6 | 0 | 6 | 57 | 0 | 0 |
| 1 | site-13 | 500 | hub-2 | 10 | 26 | 149.4 | 62 | 6 | 0 | 6 | 32 | 0 | 0 |
| 1 | site-21 | 2500 | hub-2 | 10 | 19 | 151.2 | 14 | 6 | 0 | 10 | 76 | 0 | 0 |

**Why they were last.** All five use the two hubs with the most sites, and four mostly wait for a full hub link, even at
2.5 Gbit/s. The oldest segments wait longest: up to 189 s, where oldest-first would need 49. The agents add almost
nothing: their sites had the required segments 0.1 s before (b) ended, at p50.

| Bytes as a fraction of raw | Hub replicas | Sites received | Hubs sent |
|---|---|---|---|
| `random` | 1.04 | 1.06 | 1.23 |
| `crop_int16` | 1.04 | 1.07 | 1.24 |

## Decisions, and what failed

- **Scale sizes and rates together.** Transfers keep their duration, and 46 nodes need 5 GB instead of 430. But fixed
  sizes do not scale: 0.2.0 at full size on separate machines saved in 1.3 s at p50, against 3.5 to 5 s here. So
  one machine shows link-bound behavior, and only separate machines give final figures.
- **The bound is sensitive to the seed**, because the load is near the hubs' capacity. Seeds 1 to 8 give 1.9 to 10.4 s at p50
  and 23 to 39 s at p99. Compare releases on the same seeds.
- **The plain TCP probes are gone.** They put 20 MB/s on the measured links, and into the interface counters.
- **Payloads are created before the load.** 40 MB take 0.04 s (`random`), 0.27 s (`crop_int16`) or 0.16 s
  (`crop_float32_normalized`), and zstd in long-range mode shrinks them 1.0, 15.3 and 2.6 times; at 480 kB, 1.0, 14.3 and 2.4.
  Hashing a delivery takes 11 ms.
- **Arrivals are the change times of cached files**, so the nodes need no instrumentation, and old releases work unchanged.
- **The whole harness runs in the release's interpreter.** Agents need that release's client anyway.
- **libtorrent took three corrections to be treated fairly.** It reports a torrent as finished before the file is
  written. It connects once a second, so the publisher now connects early, with its upload throttled until the round. And it
  drops a peer that announces a torrent's only piece: with several pieces, p99 on loopback fell from 1.4 s to 0.17 s.
  At scale 0.012 its sites received 1.94 times the payload, against 1.30 at 0.04, probably because its 16 kB blocks do not
  scale. That run was void: the slowest sites never caught up, and the adapter then still removed torrents after 120 s.
