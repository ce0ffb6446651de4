# Repair yields to saves, and the three failures at full counts

**Problem.** A hub's sweep, checks, census, evictions and small restorations ran batches of 512 rows back to back. A save
crosses each hub's event loop dozens of times, and waited behind a batch at each crossing.

All figures are single runs of `python -m benchmarks.scale`, with six hubs and their data on tmpfs. The history's segments have about
130 bytes, so repair is bound by CPU time here. With 40 MB segments it is bound by the links, and these batches are rare.

## Options

| Option | Verdict |
|---|---|
| Wait while an upload is in progress | Rejected on paper. A batch cannot be preempted, so a save that arrives at an otherwise idle hub still meets one. A probe that saves back to back would not show that. |
| A limit on rows a second | Rejected on paper. The right number depends on the machine and the activity. |
| One budget for these batches and the catalog's index builds | Rejected on paper. Each task gets one step in each round, and an index step has 2 ms, so a repair would delay cap prunes for an hour. |
| **A fifth of the time for all batches together, until 5 s after an upload; another fifth for the index builds** | Chosen |

A batch is charged its elapsed time, because its statements and file operations run in other tasks and threads. That includes waits for peers,
so overlapping batches count once, and a batch counts for at most 0.25 s. Batches of under 128 rows and large transfers are exempt.

`background-work --segments 400000 --duration 15` saves 1 kB every 50 ms at one hub, without added delay. Each run had 8 of 32 cores, beside other scenarios.
The first two columns ran side by side on a host that lost an eighth of its busy time to other tenants, and the third on a quieter one.

| Save p50 in ms, and over idle | Unpaced | Paced batches, lazy victim search | And paced cap prunes |
|---|---|---|---|
| Idle | 46 | 29 | 20 |
| The first 15 s after all hubs have started | 130; 2.8x | 58; 2.0x | 35; 1.7x |
| The rest of the census and the size check | 82; 1.8x | 46; 1.6x | 30; 1.5x |
| A cap prune of about 21,000 | 98; 2.1x, for 48 s | 69; 2.4x, for 24 s | 34; 1.7x, for 123 s |
| Repair, and the replicas that it copied in 30 s | 316; 6.8x; 76,826 | 32; 1.1x; 20,805 | 32; 1.6x; 21,214 |
| Eviction after the hub's return | 227; 4.9x | 31; 1.1x | 32; 1.6x |

The idle figures differ by more than the code explains, so each ratio is uncertain by about a half. Cap prunes are paced only while the live
bytes shrink from one ballot to the next. Otherwise a high rate of small saves would fill the hubs.

**Cost.** While uploads arrive, tiny segments are restored about four times more slowly, the census after a start takes two to
three times as long, and a large excess is pruned at about 180 segments a second.

## What went wrong on the way

- **The first version delayed repair by minutes.** The sweep had to end before the first check, and now had a share of a fifth. With a million
  segments, a 3/3 split of 40 s ended before any repair had begun. The sweep now alternates with the checks of what it has queued. Rows then settle
  under a view whose sweep may never end, so the stored view is voided first. Without that, a restart left surplus copies for ever.
- **Cap prunes were slow for another reason.** Each round of 256 victims opened an iterator over every stream of every task of every site, which was 55% of
  the proposer's event loop time. It now searches a task only once that is its site's largest.
- **Changed timing exposed a stall of two full hubs.** A retry of a segment that both held made each report for 3 s that it accepted nothing, so
  retries that alternated between them found no peer. A repeated upload no longer counts as needed space.
- Moves had the transfer priority of restorations, ahead of sites' pulls. Those that wait for uploads now have the lowest. That was not timed.

## A small hub above its cap

A hub with a small cap was seen up to 3% above it under load with prunes, while others had space. There are three ways to that.

| Cause | State |
|---|---|
| The row of a missing replica counted as stored once it was pruned. | Fixed earlier. No file was involved. |
| Any retry of a refused upload could exceed the cap, on the assumption that its sender had tried all hubs. But a retry may follow any fault. | Fixed. The hub asks its peers, and refuses while two have space. From the sixth attempt it gives in, because the sender may reach only this hub. |
| The cache holds a segment in transit for a site that reads through the hub. | It stays, and is documented. |

The original observation was not reproduced. In six simulated runs with caps of 15, 60, 60 and 60 kB, 210 saves and about 130 prunes, replicas never
exceeded the small cap. With the cache, three runs exceeded it briefly, by up to 1.4 kB. [HC2](bugs/hc2-hub-stays-above-cap.md) remains, because no two hubs have space there.

## The three failures

[The scale figures](scale-figures.md#failures) have the results. Profiles are py-spy's samples of a hub's event loop, without stopping it, so some stacks are cut off.

| Scenario | Checked | From the end of the listings until repair had ended |
|---|---|---|
| `long-partition-even`, 2 million | Every listed ID and every file. Only 19,904 surplus copies were made in its 40 s. | |
| `long-partition-isolated`, 2 million, 5 cores | Every listed ID and every file | 59 s |
| `lagging-hubs`, 2 million, 27 cores | Every listed ID at six hubs and two sites, repeated uploads, pulls and every file | 104 s |
| `catch-up-lost --segments 50000` | All 45,000 deliveries, by hash | |

Earlier runs of each split converged in 3.0 to 4.7 s. The 5/1 run takes 8 minutes, and so does `lagging-hubs`.

**After a 5/1 split, repair checks rows and copies almost nothing.** The lone hub saw no partner, so it queues every row that its sweep reaches before the heal. With 400,000
segments, that was a backlog of 127,000, which fell by about 2,000 a second, while the other hubs were done within 10 s. That rate fits batches of 512 and four round trips of 60 ms.
Copies after the heal were 0.21% of its replicas, and 0.09% at 2 million, where the backlog was 97,000 after the listings. Its event loop used 0.46 cores there: 37% in the sweep and 18%
in checks. After a partition that outlasts the sweep, all 667,000 rows would take about 6 minutes. That was not run.

**Cap prunes are slow beside an unpaced repair.** In `lagging-hubs`, 10,496 prunes ended 27 s after the last save, and 5,376 on fewer cores after 56 s. The likely cause is that each of a
ballot's many steps waits behind a batch of repair. That was not profiled. The returning hubs caught up beside 111,000 surplus replicas, which the others then evicted.

### Saves during a catch-up

At first the restarted hub shared 6 cores with five hubs and the probes, and a save of 40 MB took 10 times as long at p50. With 3 cores of its own, 6 for the other hubs and the probes, and 18
for sites and agents, it took 645 ms against 121 ms (5.3x). A save of 100 kB took 4.5x, and one through a site 6.1x. No save failed. The catch-up has two phases:

| The restarted hub | Seconds 5 to 30 | Seconds 45 to 70 |
|---|---|---|
| Saves of 40 MB | 5.2 to 9.1 s | 0.3 to 1.4 s |
| Its event loop, in cores | 0.86 | 0.67 |
| Its cores, the other hubs' and the sites' were busy | 45%, 88%, 100% | 49%, 41%, 100% |
| Requests a second: downloads, batches, syncs | 160, 115, 38 | 191, 35, 73 |
| Samples in `SegmentReads.open_source`; `BatchReader._read_singly`; catalog queries | 31%; 15%; 22% | 22%; under 5%; 17% |

`ConnectionLimiter._scan_sockets` and the rechecks of lost rows were below 5% in both. They had 36% and 28% in a substitute on 3 saturated cores, which misled.

Without lost segments (`catch-up --segments 50000`, one run), all 45,000 deliveries were verified after 127 s, and no save failed. A save of 40 MB took 606 ms at p50
against 106 ms, and at most 3.7 s. The hub used 1.5 cores and 183 MB.

**The first phase comes from the lost segments.** A site that has just started gets the hubs' lists of those at a limited rate, and meanwhile requests them in batches, which a hub forwards to each
peer. The peer reads each absent member singly, with several queries and without suspending. A version that answered them together served 170 batches a second instead of 115,
with 12% of its samples in that step, and its loop used 0.77 cores. The other hubs stayed at 88%, so the sites' requests rise to fill the time.
That run had not ended after 300 s, where the earlier one needed under 270 s, and four agents had lost their connection to one site. The cause is unknown. It gave no save times, so the change was reverted.

**The second phase is open.** No function dominates. The one event loop is about 70% busy with ranges, and a save queues at each of its crossings. Streams pause for an upload, and ranges do not. Extending
that pause would delay the ranges of a peak, so it was not tried without the `peak` benchmark.

**A batch outlasted a short partition.** A holder can count a hub as absent before its acquirer does. The heal then changed no view at the acquirer, which
finished its batch of up to 64 copies. A batch now also ends when a hub becomes reachable.
