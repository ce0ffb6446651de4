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

[Performance](../docs/performance.md#failures) has the figures. Each run was stopped after about 5 minutes, so two ended before their last check.

| Scenario | Checked | Not reached |
|---|---|---|
| `long-partition-even`, 2 million | Every listed ID and every file. Only 19,904 surplus copies were made in its 40 s. | |
| `long-partition-isolated`, 2 million | Every listed ID | The end of repair, 2 minutes after the heal, and so the files. The lone hub probably rechecks all its 667,000 rows. |
| `lagging-hubs`, 1 million | Every listed ID at six hubs and two sites, repeated uploads, and pulls | The files, which passed with 100,000. With 2 million, three minutes of setup left no time for the hubs' return. |
| `catch-up-lost --segments 50000` | All 45,000 deliveries, by hash | |

Two earlier runs of each split converged in 3.0 to 4.7 s.

**Cap prunes are slow beside an unpaced repair.** In `lagging-hubs`, 5,376 prunes ended 56 s after the last save. The likely cause is that each of a
ballot's many steps waits behind a batch of repair. That was not profiled.

**Saves are slow during a catch-up, and that is open.** The restarted hub used 1.4 cores while sites downloaded only 210 MB/s, so it was not short of bandwidth. Six
hubs and the probes shared 6 cores, whose load was not recorded. The run itself was not profiled. A substitute on 3 saturated cores got only as far as the start of the
40 sites, with 20,000 lost segments. There, 36% of the hub's samples were in `ConnectionLimiter._scan_sockets`, with 1,800 descriptors, and 28% in rechecks of lost
rows. Those are the first suspects.

**A batch outlasted a short partition.** A holder can count a hub as absent before its acquirer does. The heal then changed no view at the acquirer, which
finished its batch of up to 64 copies. A batch now also ends when a hub becomes reachable.
