# All figures of the scale scenarios in 0.3.0

[Performance](../docs/performance.md#small-segments) has the main rows of these tables. No run had relays.

## Small segments

Six hubs and two sites ran on one 32-core machine, with segments of 4 to 16 kB. Cells give the range of three alternating runs of
[`benchmarks/small_segments.py`](../benchmarks/README.md#small-segments).

| | 0.2.0 | 0.3.0 |
|---|---|---|
| A returning site's pull, with 60 ms between hubs: segments a second (target: 1,000) | 35-36 | 489-616 |
| The site's CPU ms for each of those | 8.2-10.1 | 1.3-1.7 |
| Saves a second at one site | 32-48 | 61-66 |
| All nodes' CPU ms for each of those | 95-134 | 67-72 |

## Many hubs and sites

Single runs of `python -m benchmarks.scale` on one 32-core machine, with segments of 10 kB. `mesh` has no sites, and used tmpfs.

| `mesh` | 6 hubs | 24 hubs |
|---|---|---|
| A hub's share of a core: idle, and at 4 saves a second | 3%, 11% | 10%, 16% |
| Saves a second at most (target: 600 with 6 hubs) | **195** | 391 |
| All hubs' CPU ms for each of those (target: 30 with 24 hubs) | 34 | **54** |

In `growth --hubs 24`, 24 hubs and 200 sites start together in 36 s. At 15,000 segments an hour, while three hubs are killed, a save takes
0.1 s at p50 and at most 0.2 s, as does the next pull elsewhere. A hub uses 35% of a core and 290 MB, and a site 5% and 150 MB.
The [journal](mesh-cost.md#third-attempt-24-hubs-and-200-sites-as-real-processes) has what limits these.

## Long histories

Each row is `python -m benchmarks.scale SCENARIO`, with all nodes on 3 cores of a machine with a load average of 35 to 110.
Cells are single runs, except the prune's four. Replica checks are paused where the history has no payloads. The journal explains the bold misses of
[joins](bulk-load.md) and [the rest](catalog-scans.md).

| Scenario | Figure | Target | Measured |
|---|---|---|---|
| `join --hubs 3 --segments 20000000` | Until a new site, and a rebuilt hub, is ready | 120 s | 118 s; **126 s** |
| | Writes over the catalog's size; peak memory | 3x | 2.1x; 668 MB |
| | First pull of a task without segments; at once after a restart | 1 s | Under 0.01 s; **4.5 s** |
| | `start=100`; `get_backlog()`; `skip_backlog(keep_newest=1)` | 1 s for the first | 0.8 s; 1.0 s; 1.7 s |
| `cap-restart --hubs 3 --segments 20000000` | Until 1,000 cap prunes: first start; restart | | 719 s; 80 s |
| | A hub's peak memory | 500 MB | 492 MB |
| `verify`: 2 million, 6 hubs, sparse files | `verify --skip-payloads`; during the census after a start | 60 s | **99 s; 179 s** |
| `prune-wan --hubs 3`: 120 ms between hubs | Listings by task, site or time, with up to 1,000 results | | 0.04 s |
| | A prune of 100,000; save p50 meanwhile, over idle | 20 s | **20.3 to 25 s**; 1.7 to 2.3x |

## Failures

Rows are single runs of `python -m benchmarks.scale SCENARIO` with six hubs, on tmpfs and 5 to 27 cores. The history's segments
have real files of 130 bytes. The [journal](repair-pacing.md) has the checks and profiles.

| Scenario | Figure | Target | Measured |
|---|---|---|---|
| `long-partition-even` and `-isolated`, `--duration 40`: 2 million segments, 13 times `repair_delay`, 12,000 differences | Convergence, 3/3 and 5/1 | 60 s | 2.7 s; 3.9 s |
| | A hub's traffic meanwhile | No listing (64 MB) | 1.8 MB; 1.8 MB |
| | Longest save | | 4.6 s; 1.6 s |
| | Replicas copied after the heal | 1% | 0.04%; 0.09% |
| `catch-up-lost --segments 50000`: after a hub's restart, 150 agents each pull 300 `crop_int16` segments through caches of 16 | Last agent done | | 154 s |
| | Save of 40 MB at that hub: p50, and longest | 2x idle | **0.65 s (5.3x)**; 9.1 s |
| `catch-up`: the same without lost segments | Last agent done; those saves | 2x idle | 127 s; **0.61 s (5.7x)**, 3.7 s |
| `lagging-hubs --segments 2000000`: 10,496 cap prunes while two hubs and a site are away | Return until all have applied them | 60 s | 4.3 s |
| `background-work --segments 400000 --duration 15` | Save p50 over idle: start, census, cap prune, repair | 2x | 1.7x; 1.5x; 1.7x; 1.6x |
