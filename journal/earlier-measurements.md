# Measurements of earlier releases

These figures predate the range transfers, the send window and compression of 0.3.0, so they do not describe the product. They
are the reference for comparisons. [Method](#method) and [Capacity scenarios](#capacity-scenarios) describe the machines.

## Cost of the fixes in 0.2.0

Three hubs and one site ran on the loopback interface of a 32-core AMD EPYC machine. One agent called `publish` and then `wait`
in sequence, for 200 segments of 100 kB and 15 of 40 MB. Cells give the median of the medians of three alternating runs.

| Time from `publish`, ms | `91a5c58` | 0.2.0 |
|---|---|---|
| 100 kB, until queued | 11.4 | 14.7 |
| 100 kB, until saved | 28.3 | 29.1 |
| 40 MB, until queued | 106 | 107 |
| 40 MB, until saved | 145 | 140 |

Only the first row differs by more than the spread of the runs.

## Against the baseline

Three alternating 60 s runs of each version on the same machines, with 100 timed rounds. Short runs reach about 80% of
the full rate. The baseline was not run for 10 minutes.

| Each run | [Baseline](baseline.md) | `c3d90ab` |
|---|---|---|
| Turnaround, p50, seconds | 1.51, 1.35, 1.24 | 1.11, 1.11, 1.11 |
| Slowest round | 4.1, 3.5, 3.7 | 2.3, 3.8, 2.6 |
| A complete pull, p50 | 0.68, 0.80, 0.89 | 0.12, 0.33, 0.09 |
| WAN bytes per unique byte, worst site | 1.20, 1.11, 1.17 | 1.00, 1.00, 1.00 |
| On one idle machine instead: `publish` to "saved", ms | 252, 263, 287 | 127, 155, 167 |
| The same until "queued", median | 96 | 118 |

On one 32-core machine, the baseline's two local set-ups ran in three alternating pairs, with `--runs 3` for 40 MB and
`--runs 2` for 100 kB. The host was busy in the runs marked †.

| Turnaround in each pair, ms | Baseline | `4663f92` |
|---|---|---|
| 40 MB, p50 of 48 rounds | 384, 946†, 420 | 167†, 427†, 166 |
| The slowest of those | 1,169, 2,223†, 1,099 | 327†, 1,190†, 305 |
| 100 kB, p50 of 357 rounds | 59, 114†, 62 | 88†, 81†, 63 |
| p99 of those | 98, 382†, 116 | **9,060**†, 249†, **161** |
| 100 kB with all processes on 6 cores, p50 of 182 rounds | 123, 122, 117 | **689, 661, 335** |
| p99 of those | 322, 482, 349 | **2,107, 1,464, 1,034** |

**Small saves are slower than the baseline's when CPU is scarce.** That set-up has 14 times the usual rate of rounds, and now
needs 13 to 28% more CPU time. [The cause is not isolated](baseline.md#small-saves-with-scarce-cpu).

## More load

Six 4-core hubs and 40 sites, with one 35 s run for each load, at commit `d3099d7`, which does not divert backlogs.
Those hubs sent 2.6 to 3.5 Gbit/s with plain TCP. The load is the measured multiple of 3,000 rounds an hour.

| Load | Timed rounds | (a) saved, p50 / maximum | (b) handed, maximum | CPU use of the hubs' machines |
|---|---|---|---|---|
| 0.8 | 23 | 1.6 / 4.4 s | 0.04 s | 34 to 42% |
| 1.6 | 46 | 2.0 / 8.4 s | Void: agents still lacked segments after 15 s | 43 to 54% |
| 2.1 | 62 | | Void: stopped before all sites had finished | 53 to 60% |

The limit is **between 0.8 and 1.6 times** the load. At 1.6 a hub must send 3.2 Gbit/s, while half its CPU is idle.

## Slow links

While an upload has run for more than 5 s, a site suspends prefetch, and the slow downloads of that round's pull.
At 4 Mbit/s, where 40 MB needs 80 s, a save took [84 to 86 s](upload-hedging.md#slow-links).

These figures are from earlier commits. Beside a prefetch backlog at 4 Mbit/s, a save took 85 to 100 s, and four at once
339 and 351 s. At 30 Mbit/s, saves took 11 to 19 s, and across a 40 s outage the site downloaded 1.03 bytes per unique
byte. The [journal](upload-route.md#slow-links) has the methods.

## Capacity scenarios

Unless a figure names its commit, it was measured before release 0.1.0, and `cap-lag --hubs 3` before `91a5c58`.
On 0.2.0, only [one partition](#partition-in-020) and the [storm on one machine](#restart-storm) with 1 MB segments were
measured.

Each row is `python -m benchmarks.scale SCENARIO`, run from the repository root. It starts real processes, checks their
answers, and exits with status 1 on a wrong one. The default is 6 hubs with 2 million segments. **That history is
catalog-only, except in `payloads` and `rebuild`**; segments uploaded during a run are real. `partition`, `damage` and `prune-wan` use network
namespaces, so run them under `unshare --map-root-user`.

Times are single runs on a virtual machine with 32 AMD EPYC cores. Several scenarios ran at the same time, on
2 to 19 cores each, and shared one disk. Rows marked "tmpfs" kept their data in memory instead.
Rows marked "8 cores" ran on virtual machines with 8 such cores, whose speed varied twofold with the load on their hosts.
With under 100 uploads, p99 is the maximum.

| Scenario | Figure | Target | Measured |
|---|---|---|---|
| `partition`: 6,000 adds and 6,000 prunes, 60 ms round trips, packets dropped for at least 30 s | Heal until every hub lists everything, split 3/3 and 5/1 | 3 s | 1.7 s and 2.0 s |
| | Digests for each pair, an upper bound | 10 kB | 5.7 kB |
| `partition --hubs 24 --duration 20`, tmpfs | Split 12/12 and 23/1; digests | 6 s; 10 kB | 3.1 s and 1.7 s; **11.3 kB** |
| `partition --hubs 24 --segments 20000000`, tmpfs | The same | 6 s; 10 kB | 2.5 s and 2.1 s; 9.1 kB |
| `damage`: 3,000 rows | All IP traffic of the hub during a full audit (60 s) | 2 MB | 1.7 MB |
| | Upload p99 over idle, 40 MB and 100 kB | 2x | 1.9x and **2.02x** |
| `restart`, 8 cores, three runs | SIGKILL until ready | 3 s | 0.54, 0.56 and 0.95 s |
| | A hub's idle CPU with the background audit; peak memory | 2% | 1.6 to 1.8%; 105 MB |
| `restart --segments 20000000`, tmpfs | Until ready; peak memory | 3 s; 1.5x | 0.5 s; 95 MB |
| `agent`, 8 cores, five runs | Empty pull, p50 and p99 of the median run; p99 of the best and worst | 5 ms | 1.6 and 4.2 ms; 2.6 and **9.1 ms** |
| | `state_dict` | 16 kB | 473 B |
| `agent --streams 1000`, tmpfs: 1,000 hub restarts against 24 | Upload until pulled elsewhere, p50 and p99 | No slower | 55 and **91 ms** against 54 and 74 ms |
| | `state_dict` | 16 kB | 11.6 kB |
| `payloads --duration 180`, 8 cores, tmpfs: 4 million real files | SIGKILL until ready; peak memory | 3 s | 0.8 s; 108 MB |
| | CPU time until 5 s after that; CPU over the next 180 s | 2% | 4.3 s; **2.9%** |
| | A new agent's first segment | 1 s | 0.08 s |
| | `state_dict` after 3,000 segments, without and with a task filter | 16 kB | 1.1 and 1.6 kB |
| | `verify`, and repair of 3,000 deleted files | | 214 s |
| | `hub check-stop`; the hubs' peak memory until then | | 56 s; 167 MB |
| `rebuild`, 8 cores, tmpfs: a hub loses 665,340 tiny replicas | Empty disk until ready; until all are restored | | 62 s; 643 s |
| | The hubs' peak memory | | 246 MB |
| `rebuild --segments 200000`, 8 cores: 66,639 replicas | Empty disk until ready; until all are restored | | 4.7 s; 87 s |
| `rebuild-large --hubs 3`, 8 cores: about 100 replicas of 40 MB | Bytes restored, in three runs | | 310 to 430 MB/s |
| `prune-latency --duration 40`, 8 cores: 500,000 segments in 285 s | Upload p99 over idle, 40 MB and 100 kB, in two runs | 2x | 1.4x, and **2.04 to 2.2x** |
| `cap-lag --hubs 3`, 8 shared cores: 0.2% pruned, while repair searches for the history's absent payloads | Maximal event loop lag | 50 ms | **50 to 100 ms** in 6 of 4,659 samples |
| `prune-space --segments 200000` | Disk for each collected segment of a bulk prune | 64 B | 58 B |
| | The same at 65, 8 and 1 IDs | 64 B | **85, 65 and 121 B** |

## 24 hubs, 200 sites and 750 agents

One run of [`benchmarks.rounds`](../benchmarks/README.md) had `--hubs 24 --sites 200 --agents 750 --segment-size 100kB
--segments-per-hour 15000 --duration 300s`. The hubs shared 4 of those machines, and the sites and
agents shared 10, with no added delay. Every round finished, and all 886,398 deliveries were verified. Sites downloaded
1.001 bytes for each unique byte.

| 1,219 timed rounds | p50 | p99 |
|---|---|---|
| Round turnaround | 200 ms | 874 ms |
| Until the round's segment is saved | 142 ms | 564 ms |
| From saved until an observed site lists it | 40 ms | 152 ms |
| A plain TCP transfer of 100 kB | 5.5 ms | 15 ms |

## Partition in 0.2.0

`unshare --map-root-user python -m benchmarks.scale partition` ran alternately at 0.2.0 (commit `c8ea68b`) and `91a5c58`,
three times each, on an otherwise idle virtual machine with 32 AMD EPYC cores. Both used the benchmark code of 0.2.0.
Cells give the median and range of the runs.

| Split 3/3 | Target | `91a5c58` | 0.2.0 |
|---|---|---|---|
| Heal until every hub lists the last changes | 3 s | 2.2 s (1.9 to 2.3) | 2.4 s (2.2 to 2.7) |
| Digests for each pair, an upper bound | 10 kB | 6.0 kB (5.3 to 6.0) | 4.9 kB (4.5 to 4.9) |
| All IP traffic of one hub during the heal | | 2.9 MB (1.9 to 3.0) | 3.1 MB (2.9 to 3.8) |

All six runs were stopped after 180 s, before the 5/1 split had a result, so the benchmark's checks did not all run.
Between the splits, it waits for the repair backlog, which can include the history's segments because they have no payloads.

## Restart storm

`python -m benchmarks.scale.storm_hosts` restarts a hub, and 150 agents ask it for 300 missed segments of 40 MB, while
20 more clients stall or read slowly and uploads continue. Its `--help` describes the hosts' roles.

The restarted hub had a virtual machine of 8 cores. Five other hubs and the uploads had 4 cores each, and the clients and
sites shared eight machines of 4. All used `deploy/sysctl/`. The links were software tunnels, whose speed varies. There
was no history. Each pair of columns is one run with about 30 uploads a phase: `--duration 45` at commit e0c0eed, and
`--duration 60 --cold` at an earlier one, without diverted downloads or pauses for uploads.
`--cold` empties the hub's cache, so that it relays two thirds of the segments from its peers.

| | Target | 150 direct clients | Through 40 sites | Direct, `--cold` | Sites, `--cold` |
|---|---|---|---|---|---|
| Plain TCP from that machine, best of 16, 40 and 150 streams | | 726 MB/s | 726 MB/s | 1,014 MB/s | 1,014 MB/s |
| Sent by the hub, slow readers and second copies included | 80% | **67%** | **69%** | **70%** | **65%** |
| Received by the clients, or by the sites from all hubs | | 425 MB/s | 2,479 MB/s | 635 MB/s | 1,729 MB/s |
| Jain fairness of that | 0.95 | 0.994 | **0.929** | 0.996 | 0.989 |
| Upload p99 of 40 MB, against 0.81 s idle (cold: 0.72 s) | 2x | 1.10x | 1.47x | **2.02x** | **2.02x** |
| Upload p99 of 100 kB, against 43 ms idle (cold: 48 ms) | 2x | **8.5x** | **5.2x** | **4.3x** | **3.8x** |
| Hub's peak resident memory | 512 MB | 397 MB | 350 MB | 448 MB | 466 MB |
| Failed uploads, and errors seen by agents | 0 | 0 | 0 | 0 | 0 |

The median 100 kB upload took 1.3 and 2.2 times its idle time. Sites also download from the other hubs, and the five on one
machine got almost twice the rate of the rest. Among the other 35, Jain fairness was 0.985. The memory figures in this
table predate the present [`malloc` settings](soak.md).

`python -m benchmarks.scale storm` runs everything on one machine. On 8 cores, with `--hubs 3 --segments 20000
--missed 100 --segment-bytes 1000000 --duration 15`, three runs on tmpfs gave direct clients 318 to 374 MB/s, and sites
260 to 272. The p99 of 40 MB uploads was 1.1 to 1.4 times idle, and **2.5 to 9.5** times through sites. On a disk shared
with other scenarios, one run gave **21** times through sites.

With `--segment-bytes 40000000` instead, three runs at commit 3e8e776 had 8 cores and tmpfs. A phase has 9 to 13 uploads of
each size, so its p99 is the slowest one.

| | Target | 150 direct clients | Through 40 sites |
|---|---|---|---|
| Upload p99 over idle, 40 MB | 2x | 1.1 to 1.2x | **7.5 to 9.4x** |
| Upload p99 over idle, 100 kB | 2x | 1.8 to **2.2x** | **9.0 to 22x** |
| Hub's peak resident memory | 512 MB | 340 to 348 MB | 244 to 288 MB |
| Received | | 587 to 677 MB/s | 503 to 589 MB/s |
| Jain fairness | 0.95 | 0.988 to 0.990 | **0.932** to 0.973 |

Sites and agents compete with the hubs for those cores, which explains
[only part of the slowdown](download-scheduling.md#slow-uploads-in-the-one-machine-storm).

The next table compares 0.2.0 (commit `36a36b0`) with `91a5c58`, using `python -m benchmarks.scale storm --hubs 3
--segments 20000 --missed 300 --segment-bytes 1000000 --duration 15`. The commits ran alternately, three times each and
without a warm-up, on an otherwise idle virtual machine with 32 AMD EPYC cores and an ext4 disk. At `91a5c58`, the
benchmark's wait for repair was changed to ignore lost segments, as in 0.2.0. Cells give the median and range of the
runs. A phase has 6 to 12 uploads of each size, so its p99 is the slowest one.

| | Target | Direct, `91a5c58` | Direct, 0.2.0 | Sites, `91a5c58` | Sites, 0.2.0 |
|---|---|---|---|---|---|
| Received, MB/s | | 315 (312 to 495) | 374 (348 to 458) | 408 (320 to 415) | 404 (335 to 458) |
| Jain fairness, lowest run | 0.95 | 0.999 | 0.999 | 0.973 | 0.965 |
| Upload p50, 40 MB, ms (idle: 111 to 134) | | 146 (115 to 152) | 137 (129 to 163) | 258 (241 to 282) | 500 (241 to 566) |
| Upload p50, 100 kB, ms (idle: 25 to 41) | | 34 (29 to 38) | 50 (44 to 50) | 108 (84 to 110) | 145 (110 to 162) |
| Upload p99 over idle, 40 MB | 2x | **3.1** (2.1 to 3.8) | 1.1 (0.7 to 1.5) | **6.3** (3.7 to 17) | **3.9** (3.1 to 6.1) |
| Upload p99 over idle, 100 kB | 2x | 1.0 (0.7 to 1.5) | 1.0 (0.6 to 1.2) | **20** (5.4 to 41) | **2.7** (1.8 to 6.9) |
| Hub's peak resident memory, highest run, MB | 512 | 223 | 226 | 207 | 203 |

No upload failed, and the commits' throughputs differ by less than their ranges. In 0.2.0, the median upload was slower,
except for 40 MB with direct clients. One run of 0.2.0 on 8 shared cores, at a load average that rose from 12 to 48,
gave sites only 3.3 MB/s and direct clients 155 MB/s. `91a5c58` was not run under that load.

## Causes of the misses in the capacity scenarios


- **Uploads during a bulk prune.** Each record of 128 IDs rewrites hundreds of random catalog pages on every hub, and
  an upload's commits wait behind it. In this run, all six hubs shared one disk.
- **Small prunes.** A prune of 65 IDs leaves half a database page empty, and a prune of one ID pays for a whole record.
  Cap prunes wait for 256 IDs unless the cap is small.
- **Throughput and small uploads in the storm.** These trade against each other through the queueing delay that
  a hub allows. They were measured with the rate controller of 0.2.0, which allowed 10 ms. A 100 kB upload needs several round trips of 2 ms when idle, and each one meets that
  queue. Pacing, not CPU, limits the downloads: the hub's machine was more than half idle. Through sites, the other hubs
  are loaded too, which probably adds their delay to the hub's probes.
- **Idle CPU in `payloads`.** It was measured at an earlier commit than `restart`. The largest part is the polls between
  hubs, ten a second, which detect failures. The audit takes 0.4% of a core.
- **Small uploads during `damage`.** Its six hubs shared one disk with `storm` and `partition`.
- **Empty pulls.** Two of five runs had a p99 above 5 ms. In the worst one, the median had doubled too.
- **Many streams.** Vectors and cursors grow with hubs and restarts. A cursor passes 16 kB at about 1,400 restarts.

Not measured: the rebuild of a full disk. At the rate of `rebuild-large`, 27 TB would take about a day.
Nor was the storm run behind a fair queue such as fq_codel, or a policer that drops packets without delaying them.

## Other stores, before 0.1.0

[Comparison](../docs/comparison.md) has today's figures. NATS 2.10.27 ran with `sync_interval: always`, a quorum of 3 and pipelined 1 MiB chunks.

| Figure | Target | Result |
|---|---|---|
| One 40 MB save | 2x the best peer | 2.1x Garage, within the noise; **missed** against SeaweedFS, 1.7x |
| Upload throughput, 8 clients | 2x | **Missed:** 1.5x Garage, 0.9x SeaweedFS |
| A save behind 150 readers | 2x | 3.4x Garage, 4.0x SeaweedFS, for a burst of saves |
| `publish` to "saved" | 2x the time of three durable writes | **Missed:** 2.2x |
| TLS CPU per GB; throughput on four cores | 1.2x nginx's; 10 Gbit/s | 1.09x; 16.5 Gbit/s |
| Round p99 against list-and-download | 10x | 11.6x SeaweedFS, 12.4x Garage |
| Load at equal p99, against mirrors | 2x | **Missed:** 1.3x Garage, at most 0.7x SeaweedFS |
| Round p99 when a node is killed | 2x | **Missed:** 0.9x Garage, 1.2x SeaweedFS |

A 32-core AMD EPYC VM with 128 GiB, loopback, and **one ext4 virtual disk for all nodes**, whose speed varied
[over tenfold](write-path.md#three-sites-seemed-slower-than-one), so each throughput is measured on a new store.
Each store has three storage nodes and starts empty. Objects are new random bytes, and each is read back and hashed.
Cells give the median and range of three alternating runs: `save` at commit 4663f92, and `serve` at 63edc52, unless marked.
At 63edc52, two of 13 runs of `save` ended in an error: a timeout at Garage, and a 503 from a store that was not recorded.
In the others, one save to replayhub took 82 to 165 ms, so the table's ranges understate the noise.

### Transfers

Servers have 12 cores, and each client is a process on the others. Readers used under 7 of their 16 cores.

| | One save, ms | 8 writers over all nodes, MB/s | At one node | Save behind 150 readers, ms | Those readers, MB/s |
|---|---|---|---|---|---|
| replayhub, PUT to a hub | **93** (87-96) | 731 (712-788) | 617 (578-643) | **95** (93-101) | 944 (882-994) |
| replayhub, `publish` to "saved" | 121 (117-123) | 593 (566-601) | 389 (385-389) | 138 (132-151) | 849 (808-861) |
| Garage | 197 (197-221) | 478 (457-505) | 351 (344-371) | 323 (293-669) | 745 (737-836) |
| SeaweedFS, one filer | 159 (154-161) | **854** (835-887) | **855** (819-896) | 381 (354-414) | **4,421** (4,321-4,574) |
| SeaweedFS, three filers† | 162 | 821 | 709 | 423 | 3,912 |
| NATS† | 307 | 153 | 192 | 937 | 2,248 |
| Three parallel direct writes with fsync | 54 (54-56); at best 23 in other runs | 827 (760-1,029) | | | |

† One run at c3d90ab on a second such machine, where a PUT to replayhub took 101 ms.

The sites do not prefetch, since no peer does here. replayhub's throughputs are those of a 2.6 GB burst: a third of its
segments [move to their homes](repair.md#moves-yield-to-uploads) in the 2 to 3 s after it.

The hub refused 127 to 162 reads in each run; no peer refused any. The timed saves begin 0.5 s after the readers.
They are a burst of 15, and over half of them fall within the hub's 1 s budget for pausing downloads. Sustained saves get
pauses for a fifth of the time, and are slower. One of three [earlier runs](download-scheduling.md) gave 554 ms.

With `--size 100kB`, at d2967c3, a PUT took 18 ms, against 55 for Garage and 6 for SeaweedFS.

| TLS, four cores, 32 readers for 15 s | Gbit/s | CPU s/GB | A small request meanwhile, ms |
|---|---|---|---|
| replayhub | 16.5 (14.7-17.0) | 1.23 (1.17-1.40) | 2.1 (1.9-2.3) |
| nginx | 28.0 (27.6-28.5) | 1.13 (1.09-1.15) | 98 (96-123) |

### Rounds

The [round benchmark](../benchmarks/README.md) on separate machines: 3 storage nodes, 6 sites with 3 or 4 agents each,
and 40 MB segments. **Garage is the peer at equal durability**; SeaweedFS syncs one copy. Neither uses TLS.
Cells give p99 turnaround in seconds for each of three sets of machines, then the median p50 in parentheses.

| Rounds an hour | replayhub | Garage | SeaweedFS |
|---|---|---|---|
| 3,000, peers list and download | **2.9, 3.8, 3.1** (1.4) | 56, 44, 39 (11.8) | 45†, 44, 37 (7.7) |
| 3,000, peers with mirrors | The same runs | 2.6, 2.5, 2.8 (1.5) | **2.3, 2.2, 2.4** (1.2) |
| 4,500, mirrors | 2.0, 3.1, 5.2 (1.1) | 2.3, 4.4, 9.0 (1.5) | **2.2, 2.6, 8.4** (1.3) |
| 6,000, mirrors | 2.9, 5.9, 3.7 (1.7) | 5.1, 3.7, 12.2 (1.6) | **2.2, 2.6, 2.4** (1.5) |
| 9,000, mirrors | 4.9, 19.3, >20 (2.4) | 8.9, >20†, >20† (4.4) | **3.0, 3.5, 3.2** (1.9) |
| 3,000, mirrors, a node killed | 3.7, 2.8, 3.9 (1.3) | **2.9, 4.0, 3.4** (1.7) | 4.6, 9.0, 4.1 (1.6) |
| 3,000, mirrors‡ | 1.7, 2.8, 3.0 (0.9) | 2.3, 2.2, 1.7 (1.2) | **1.5, 1.8, 2.1** (1.1) |
| 9,000, mirrors‡ | 8.2 (2.0) | 5.5 (2.7) | **2.5** (1.6) |

† Void: agents still lacked segments at the end. Garage's mirrors had fallen behind; a SeaweedFS filer answered 404.

‡ At commit 1e3f771, on one set of machines. The other rows are from 4f31471.

- **Prefetching is the whole gain over list-and-download**, where four agents need 133 MB/s on a 125 MB/s link.
- **Load.** The median p99 stays under 5 s up to 6,000 an hour for replayhub, 4,500 for Garage and at least 9,000 for
  SeaweedFS. The ratio to Garage is within the noise: 2x with a limit of 4 s, and 1x with 6 s. A site's link carries
  11,250 segments an hour, so no store could sustain twice SeaweedFS's load here.
- **replayhub's p99 is its save**, except in the last row, where downloads fell behind at three quarters of a site's link.
  A save uses one TCP stream for each hop, and on idle links one plain
  stream needed 0.75 s to a node and 0.6 to 1.0 s between nodes. At 9,000 an hour, saves queue at a site that publishes
  one every 1.1 s. Storage hosts then used 55 to 61% of their CPU; with Garage, 69 to 75%.
- **A killed node** changes the median p99 of replayhub and Garage by under 1 s, because both fail over at once.

Each host was a 4-core VM with [our TCP buffers](../deploy/sysctl/60-replayhub.conf). Round trips were 60 ms between
storage nodes and 30 ms from a site to any of them, and sites were limited to 1 Gbit/s. Traffic was tunnelled, and the
machines' speeds varied. Each set ran the stores alternately. A run has 46 to 149 timed rounds in 60 s,
so p99 is its slowest or second-slowest round. The first table's p99 ratios are medians over the sets.

A mirror lists every 250 ms, verifies 8 downloads in parallel, and syncs nothing. The killed node is the nearest one of
an agent that began a save 250 ms earlier. The peers' settings were chosen in single short runs:

| Peer | Configuration | Slower alternatives |
|---|---|---|
| Garage | Three copies, two synced before the answer; 5 MiB blocks; the nearest node, with failover | Two copies; multipart uploads; 1 MiB blocks; 2 MiB at 6,000 an hour, though 17% faster at 3,000 |
| SeaweedFS | A filer at each site; 4 MB chunks; one master, which is never killed | A filer at each storage node; 2 or 10 MB chunks; three masters, whose leader's loss stopped saves for 20 s on loopback |

```sh
python -m benchmarks.rounds prepare plan --system benchmarks.peers.systems:GarageMirrors --segments-per-hour 3000 \
    --hub-hosts "$HUBS" --site-hosts "$SITES" --hubs 3 --sites 6 --agents 22 \
    --warmup 5s --timeout 20s --observed-sites 0  # Then `host` on each machine, and `report`.
```

[benchmarks/peers/\_\_main\_\_.py](../benchmarks/peers/__main__.py) lists the systems. Each set had its own seed.
List-and-download ran with `--timeout 70s`.

### Calls and commands

`python -m benchmarks.interfaces` runs 6 hubs and 2 sites on one machine. These figures are milliseconds, the medians of
three runs at 4f31471 on an 8-core AMD EPYC VM. Its host was shared, and repeats of one call differed by 1.5x or more.

| With 100 segments | 1 kB | 40 MB | 400 MB |
|---|---|---|---|
| `publish`; then `wait` | 13; 31 | 144; 42 | 942; 48 |
| `pull` of a prefetched segment | 7 | 11 | 35 |
| A remote agent's `publish`; `pull` | 16; 9 | 119; 106 | 1,118; 1,147 |
| `replayhub publish`; `replayhub pull` | 474; 508 | 620; 655 | 2,496; 1,482 |
| curl PUT; GET | 33; 27 | 135; 111 | 913; 1,940 |
| `replayhub prune` of four segments | 416 | 500 | 895 |

| With `--segments 2000000 --no-payloads` | 1 kB | 40 MB | 400 MB |
|---|---|---|---|
| `publish`; then `wait` | 13; 22 | 144; 55 | 989; 169 |
| `pull` of a prefetched segment | 7 | 12 | 36 |
| A remote agent's `publish`; `pull` | 12; 6 | 138; 73 | 1,137; 1,640 |
| `replayhub publish`; `replayhub pull` | 445; 499 | 597; 664 | 1,858; 2,196 |
| curl PUT; GET | 42; 27 | 160; 116 | 1,162; 2,539 |
| `replayhub prune` of four segments | 461 | 539 | 718 |

| | 100 segments | 2 million |
|---|---|---|
| `replayhub --version`; `status` | 202; 369 | 157; 346 |
| `replayhub list`; `list_available` | 342; 3 | 16,528; 11,796 |
| `replayhub verify` | 758 | 136,925 |
| `sample_segments(8)`: a site's first call; the next | 86; 89 | 5,862; 92 |

In the last two rows, the figures for 2 million are from one run with tiny payloads, on tmpfs. `Agent()`, `flush`,
`commit`, an empty pull, `list_pruned` and the checkpoint calls each take under 14 ms with either catalog. Most of a short
command's time is Python's start-up and imports. A small save is bound by the CPU time of its sequential requests and
commits ([trace](small-save-latency.md)).

### Bottlenecks

- **One save.** A hub that discards the body needs 40 to 50 ms for one TLS stream, and the disk needs 30 to 60 ms. In a
  real save, the first hub has the last byte after 67 ms and the second after 81; syncs and commits add 11 ms. Forwarding
  is the slowest stage, because the HTTP client waits for the event loop between chunks ([profile](write-path.md)).
- **Throughput.** A save costs the hubs about 260 ms of CPU, much of it in hand-offs between threads that share one GIL.
  Twice Garage's throughput would need 2 GB/s from the shared disk, which wrote 0.9 to 2.4 GB/s in these runs. One site
  uploads four segments at a time, and reads the others back from its outbox.

## Before 0.1.0, against the first targets

| Figure | Target | Measured | |
|---|---|---|---|
| p99 turnaround at full load, over that of a plain transfer | 2 times | 1.94 times; 1.94 and 2.08 in the two runs | Met, within the noise |
| The same in seconds | Under 1 s | 3.06 s | Missed |
| Saved until listed, p99 | 0.5 s | 0.23 s | Met |
| WAN bytes per unique byte, worst site | 1.05 | 1.000 | Met |
| Delay added by a failing hub | 2 s | 0.3 to 1.0 s, and 2.1 s after a kill | Missed for the kill |
| One save on one machine | 2 times three durable writes | See [above](#other-stores-before-010) | Missed |

At 1 Gbit/s, 40 MB needs 0.32 s, and a save's round trips about 0.15 s more. Beside the load, a plain transfer over one hop already
had a p99 of 1.58 s, and a save waits for the slower of two hops.

The load needs 2.0 Gbit/s from each hub, and busy hubs delivered 2.9 to 3.5. The 10 Gbit/s that [Capacity](../docs/capacity.md)
advises was not measured.

## Full load

6 hubs, 40 sites, 150 agents and 3,000 rounds an hour. Two 10-minute runs gave 1,028 timed rounds, and each had a p99 of
3.06 s. All 153,619 deliveries were verified.

![Round turnaround, its hand-over part and a plain transfer, by percentile](images/round-turnaround.svg)

| Seconds | p50 | p99 | Maximum |
|---|---|---|---|
| Turnaround | 1.14 | 3.06 | 3.98 |
| (a) saved | 1.14 | 3.06 | 3.98 |
| (b) handed | 0.05 | 0.52 | 3.26 |
| Turnaround at fast sites: a round every 75 s | 1.16 | 3.18 | 3.98 |
| Turnaround at slow sites: a round every 300 s | 1.12 | 3.04 | 3.95 |
| A complete pull, with the segments of the last 5 s | 0.56 | 4.14 | 6.50 |
| Saved until listed | 0.03 | 0.23 | 0.57 |
| Plain TCP transfer to the nearest hub | 0.46 | 1.58 | 2.79 |

In the median save, the first hub has the bytes after 0.7 s, the second has synced them after 1.0 s, and the add and
the reply take the remaining 0.14 s. A hub's machine used
under 2 of its 8 cores.

## A failing hub

The faults hit the hub with the most uploads, one after another, in a single run at full load. Each row includes the
recovery until the next fault. Every round finished, and all 23,520 deliveries were verified.

| Fault | Rounds | p50 | Slowest round |
|---|---|---|---|
| None | 30 | 1.2 s | 2.4 s |
| Frozen for 12 s | 31 | 1.1 s | 2.9 s |
| Cut off silently for 14 s | 31 | 1.3 s | 2.7 s |
| Disk limited to 5 MiB/s and 50 IOPS for 40 s | 63 | 1.2 s | 3.4 s |
| Killed | 39 | 1.5 s | **4.5 s** |

That slowest round began 8 s after the kill, and waited for a slow second copy between two healthy hubs.

## Method

Each node had its own AMD EPYC virtual machine with Linux 7.3, BBR, Python 3.11 and 4 GiB for each core. Hubs and the
largest site had 8 cores, five sites 4, and the others 2. The hubs were the two with the fastest links out of four
machines in each of three regions. Round trips were 20 ms from a site to its two nearest hubs, 70 ms to the others and
60 ms between hubs. Sites were limited to 1 Gbit/s. Traffic was tunnelled with an MTU of 60,000 over a shared network, and
the machines' speeds vary. WAN bytes are those that the site node read, without TCP retransmissions.

The commit was `c3d90ab`, with `experiments.upload_route.trace` on.

Every host used [deploy/sysctl/60-replayhub.conf](../deploy/sysctl/60-replayhub.conf). **Without its receive buffer,
saves took at least twice as long.**

```sh
python -m benchmarks.rounds prepare plan --hub-hosts "$HUBS" --site-hosts "$SITES" --warmup 10s --duration 622s \
    --timeout 25s --hub-cache 3GB --site-cache 16GB --observed-sites 6  # Seeds 1 and 2. Then `host` on each machine.
python -m benchmarks.rounds report records --plot round-turnaround.svg
# On one 32-core machine:
python -m benchmarks.rounds.idle --interval 0.1s
python -m benchmarks.rounds.idle --hubs 2 --count 375 --interval 0s  # One run.
```
