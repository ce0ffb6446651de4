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

@@BACKGROUND@@

**Cost.** While uploads arrive, tiny segments are restored about four times more slowly, and the census after a start takes about
three times as long (92 s instead of 27 s).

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

@@FAILURES@@
