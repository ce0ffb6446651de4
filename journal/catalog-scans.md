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

Each ID still rewrote a random page. We took that for the limit, and were wrong: removing it gained almost nothing by itself.
These runs have `--duration 4`, at a load average of about 60:

| Cumulative change | Whole command | Save p50, idle and during the prune |
|---|---|---|
| None | 36.9, 34.4 s | 142 and 310 ms |
| Prune in listing order, with the index changes in the [bulk load's buffer](bulk-load.md) | 33.4 s | 153 and 306 ms |
| **Three batches in flight** | **20.3, 20.3, 20.8, 25.1 s** | 149 and 247 to 349 ms |

With one batch, the hub was busy for about a third of the time: it and its peer applied each window in turn, with several round trips between.
Three batches were not measured without the buffer. Hubs less than 57 ms apart still apply one batch at a time, so that uploads on a LAN wait for one small window.

**What stands in the way.** The three hubs, the command and the processes that delay packets share 3 cores. At the origin, 30% of the samples
are lookups, mostly of random index pages: once to create the record, and once to apply it. The command also lists its 100,000 segments first, and then
waits 2 s for a site that the scenario does not start.

## Verify

**Problem.** The audit searched the ID index for each add, and the count of copies sent every ID to every hub, which searched its rows twice.

The audit now sums the index in one ordered pass, by slice of 256 records, and searches only where the records give another sum. The count
walks ranges of IDs: each hub lists its replicas in the range, and only the segments in doubt are read and surveyed. `--skip-payloads` omits the scrub.

| `verify --skip-payloads` of 2 million, 4 million sparse files, 3 cores | Wall time | All hubs' CPU time |
|---|---|---|
| 6 hubs, during the census and the check of sizes that follow a start | 179 s | 501 s |
| 6 hubs, at once afterwards | **99 s** | 222 s |
| 3 hubs that hash the records which the audit has just read. They shared the cores with `cap-restart`, at a load average of 110. | 123 s | 149 s |

The earlier code was not run on these cores. `hub check-stop`, which also opens every file, took 69 s with 6 hubs.

**What stands in the way.** Six hubs had half a core each, and each needs 37 s of CPU time. With a core for each the target of 60 s is plausible, but that
was not measured. Of one hub's time in these requests, reading and checking the records took half: three times, and now twice, since a peer
reads them again for the comparison. Listing replicas took a quarter, with one `stat` for each, and decoding for the index sums a fifth.
The census costs as much again: it ranks the hubs for every segment, and searches the replica rows at random keys.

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

## The usage index and the census across restarts

The usage index stores blocks of 65,536 positions with each add's size, time, task and site. They hold no sum, so R10 still sums checksummed copies of the adds.
Taking the bitmaps from the group index would save about 77 MB, but that index changes while a ballot holds this one. Reading times from the records
would save 80 MB, at one random read for each task and stream in every ballot. So an entry has 8 bytes instead of 24, with its time as a 32-bit offset.

`cap-restart --hubs 3 --segments 20000000`, one run, while tests and then `verify` used the same 3 cores, at a load average of 55 to 110:

| | Until 1,000 segments are pruned | Peak memory |
|---|---|---|
| First start | 719 s | 492 MB |
| Restart | 80 s | 465 MB |

**What stands in the way.** The first build takes about 13 µs of CPU time for each add, in half of the loop's time. A page of 512 adds has about 330 of the 960
groups, and their bitmaps and dictionaries are the largest part of the profile. Staging a block's positions, as the group index does, would remove most of that.
The build resumes after a restart. Memory has no margin, and grows with the number of groups.

The census stores its position, and each pass starts there and wraps around. Skipping the checked part after a restart would save a pass, but a start
is exactly when rows may have vanished.
