# Listings, bulk prunes and background scans

Figures are single runs with 2 million segments and three hubs, on 3 cores of a machine with a load average of 40 to 120. The
history has no payloads, so `Census.check_segments` was disabled. With it, the same prune took 105 s.

## Listings

**Problem.** Every filtered listing read all adds: 5.3 s of CPU time, twice that with a time range, and 977 requests.

Hubs now keep the sites' index by task and site, which also has a time range for each 1,024 positions. A summary of the names in
each page would be smaller, but every page of 2,048 has even the rarest of 24 tasks. Unindexed positions are simply read, so no listing waits
for the index. Its first build takes 8 s of CPU time. The three listings of `prune-wan`, with 0, 553 and 1,000 results, take 0.03 to 0.04 s.
An agent's name has no index, and the spelling check of a name that no live segment has still reads everything.

## Bulk prunes

**Problem.** Each record of 128 IDs waited for a round trip between hubs, and then paused. The target is 100,000 IDs in 20 s at 120 ms.

Small records keep uploads fast on a LAN. On a WAN a save takes several round trips anyway, so the window now grows with the round trip.

| `python -m benchmarks.scale prune-wan --hubs 3 --duration 10` | Whole command | Save p50, idle and during the prune |
|---|---|---|
| 128 IDs in flight, while tests ran at a lower priority | 262 s | 288 and 320 ms |
| Up to 2,048 IDs in flight, before the index was complete | 52 s | 448 and 814 ms |
| **Up to 2,048 IDs in flight** | **37 s** | 285 and 570 ms |

**What stands in the way.** Each ID still rewrites a random page, and each request of 4,096 IDs drains the window. Pruning in listing order,
with the index changes in the [bulk load's buffer](bulk-load.md), would make the writes of a prune by time sequential. That was not built.

## Background scans

**Problem.** While a hub built its usage index, a save took up to 70 times as long. The build yielded after each 256 adds but never slept,
and probably kept the GIL from the threads that commit. The usage index, the group index and the census now share one `BackgroundPacer`,
which gives them half of the loop's time together.

| `cap-start --hubs 3 --duration 10`: save p50 in ms | To 10 s | 20 s | 30 s | 40 s | 50 s | 60 s | Load average at the end |
|---|---|---|---|---|---|---|---|
| Yielding | 295 | 381 | 265 | 147 | 168 | 142 | 120 |
| Paced | 82 | 67 | 72 | 56 | 46 | 41 | 75 |

The loads differ, so this is weak evidence: 2.7 against 2.0 times the last phase. The build, and so the first cap prune, took about
50 s instead of 30 s, judging by the hub's memory.

## Not done

- The usage index and the census's position do not survive a restart. The index has 24 bytes for each segment, and a hub now also keeps the
  group index, so its memory at 20 million has grown. It was not measured. The usage index could take its bitmaps from the group index,
  and store sizes in its blocks.
- A hub with a small cap can still exceed it while others have space. That was not traced.
- `verify` is unchanged. Its audit decodes each add and searches the ID index at random keys, where one ordered pass over the index would do.
