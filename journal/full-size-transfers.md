# Ranges and relays at full size

## Questions for separate machines

One machine cannot fill six links of 425 MB/s, and has no delay. So:

1. Does the planner, with real TLS, disks and round trips, do what its link model did? What does each step gain by itself?
2. With 12 relays, how far is p99 from the site links' bound, and why are the last rounds last?
3. What do ranges cost in `steady`, and with compressed payloads?

**Answer to the first: no.** The model had an ideal pacer, no CPU and no foreign delay, and predicted 0.58 / 11.3 s. The first real
run was slower than 0.2.0, and the second collapsed. `steady` itself was not run, only the peak's first phase.

## Method

`benchmarks.rounds --profile peak --topology-seed 101`: 6 hubs of 8 cores at 3.4 Gbit/s, and 40 sites of 3 cores at 0.5 to 2.5 Gbit/s,
on virtual machines with tunnelled links. Round trips are 10 ms within a region and 60 ms between regions, with BBR, an MTU of
60,000 and `deploy/sysctl/`. Seeds 201 to 203 were used for tuning, and 401 to 403 only for the result.

**The machines lost much of their CPU time to other tenants.** Steal was 12 to 49% of the hubs' busy time in the final series, and 3 to
56% at sites in its first run. Hubs at 50 to 73% were replaced, one in the second set of machines and three in the third. Each
row below is one run, so small differences mean nothing.

## Result

All on one set of machines, one after another. The code is 5f03a9a without 1f30331. Seconds, p50 / p99.

| Payload | Release | Relays | Seed | Turnaround | Saved | Bound | Target |
|---|---|---|---|---|---|---|---|
| random | 0.2.0 | 0 | 401 | 77 / over 120 (16 of 198 unfinished) | 1.70 / 12.6 | 2.9 / 31.8 | |
| random | 0.3.0 | 0 | 401 | **12.9 / 53.8** | 2.63 / 7.9 | 2.9 / 31.8 | p99 of 40 |
| random | 0.3.0 | 12 | 401 | 3.27 / 21.5 | 2.74 / 12.6 | 0.45 / 11.5 | |
| random | 0.3.0 | 12 | 402 | 3.76 / 23.3 | | | |
| random | 0.3.0 | 12 | 403 | 3.20 / 33.5 | | | |
| random | 0.3.0 | 12 | Pooled, 599 rounds | **3.38 / 25.7** | 2.57 / 11.1 | 0.45 / 11.5 | 1.0 / 14.4; saves 0.9 / 2.5 |
| `crop_int16` | 0.3.0 | 0 | 401 | **0.97 / 5.6** | 0.67 / 2.7 | 0.15 / 0.22 | 0.5 / 1.5 |

The bound is the fluid one of `benchmarks/rounds/bound.py`; with relays it has unlimited hubs. The harness verified every delivery.
Sites received 1.01 times the segments' bytes, headers included, and relays sent half of them.

**The median save is slower than 0.2.0's**, whose hubs sent less. Before the first burst both take 1.6 s.

## Where the time goes

Random bytes with 12 relays, pooled. The limit in parentheses is that of the site links alone.

| Seconds for a segment, p50 / p99 | Before any burst | Burst | Burst with a hub lost |
|---|---|---|---|
| Queued at its site | 0.23 / 0.88 | 0.35 / 2.2 | 0.40 / 1.7 |
| Saved | 1.5 / 3.8 (0.45 / 1.5) | 2.7 / 8.5 (0.45 / 1.5) | 4.1 / 12.6 (0.45 / 1.7) |
| From then until half of the sites have it | 1.3 / 2.5 (0.33 / 1.0) | 4.4 / 10.9 (0.76 / 2.9) | 7.9 / 14.1 (0.75 / 2.6) |
| Until 90% have it | 1.8 / 3.6 (0.73 / 2.3) | 9.3 / 26.5 (6.9 / 20) | 20 / 40 (12 / 22) |
| Until the last has it | 2.2 / 4.2 (0.73 / 2.3) | 13.9 / 36 (7.3 / 21) | 30 / 55 (12 / 23) |

| Until 90% have a segment, % of the time | Sending or receiving | Event loop | Disk | Waiting for a core | For a full hub link | Other waiting | MB/s out, in |
|---|---|---|---|---|---|---|---|
| A hub, burst | 75 | 63 | 4 | 3 | | 18 | 315, 92 |
| A hub, with one lost | 65 | 60 | 6 | 3 | | 24 | 274, 95 |
| A site, burst | 64 | 18 | 1 | 6 | 12 | 18 | 40, 67 |
| A site, with a hub lost | 60 | 17 | 1 | 5 | 15 | 19 | 40, 58 |
| *Without relays: a hub, burst* | *82* | *61* | *3* | *3* | | *12* | *349, 82* |
| *A site, burst* | *35* | *10* | *1* | *2* | *42* | *20* | *3, 42* |
| *0.2.0: a hub, burst* | *65* | *42* | *5* | *2* | | *30* | *281, 65* |
| *A site, burst* | *26* | *8* | *2* | *2* | *14* | *56* | *2, 31* |

**The last ones are the 500 Mbit/s sites.** The load needs nearly all of their links, and in their tail they use 84 to 97%, so each lost
percent stays as backlog. **The median round waits for its save.** With crops, sites have every segment before the round ends, and
the slowest rounds read 120 to 150 segments of 40 MB at sites whose disk is busy with decoded files.

## The steps

Random bytes. "Short" runs have 60 or 75 s of load. Tuning runs had a timeout of 25 to 80 s, so "unfinished" is not comparable.

| Step | Relays | Turnaround | Saves | Hubs' MB/s in bursts | What the traces showed |
|---|---|---|---|---|---|
| Whole files, paced by pings ([earlier machines](compression.md)) | 0 | 63 / unfinished | | 230-300 | |
| Ranges and native sending, the same pacer | 0 | 115 / unfinished | 1.5 / 4.2 | 190-220 | The pacer took each range for a download. 12% of bytes were repeated. |
| The send window, with refusals | 0 | Most unfinished | 2.1 / 5.7 | 90-120 | **Collapse 1** |
| Waits limit requests, not their size; no window (short) | 0 | 6.8 / unfinished | 2.9 / 12 | 390-440 | 3% repeated |
| The same with a window of at least 120 ms (short) | 0 | 5.4 / 24 | 2.2 / 10 | 300-360 | 1% repeated |
| Relays | 12 | 13.7 / unfinished | 3.9 / 26 | 220 | **Collapse 2**, at one hub |
| Range uploads; window from the highest rate | 12 | Half unfinished | Unfinished | 270 | **Collapse 3.** One hub had 73% steal. |
| Hubs tolerate a delay of 0.6 s | 12 | 6.2 / 38 | 4.1 / 15 | 300-360 | Cache fills fell from 2-9 s to 1.1 s. |
| The same, window by pings and halved during uploads | 12 | 7.9 / unfinished | 2.2 / 6.7 | 210-310 | |
| Uploads tolerate 0.6 s; downloads pause only on slow links; window at 75% | 12 | 3.9 / unfinished | 2.5 / 12.5 | 250-310 | Cancellations fell by about 45%. A relay lacked CPU. |
| One range at a time after a refusal | 12 | 12.1 / unfinished | 3.0 / 8.6 | 190-270 | Three hubs had 50-65% steal, so its own gain is unknown. |
| The same on replaced hubs, window at 70% during uploads (short) | 12 | 2.3 / 11.5 | 2.1 / 5.0 | 250-310 | A stall erased a hub's measured rate. |
| **Window unchanged during uploads** (short) | 12 | 2.1 / 8.7 | 2.1 / 4.8 | 320 | |

All three collapses have one form: **a controller shrank for a delay that it had not caused, and shrinking did not remove the delay.**

1. A refusal shrank the route's window, and the range with it. Hubs then got ranges of 64 to 256 kB, nearly half of which they refused,
   and their event loops were full at about 550 requests a second. Now a wait at the peer lowers only the number of requests.
2. The send window shrank whenever pings were 15 ms late, which on these machines they always are, down to less than a round trip
   of the latest rate. One hub ended at 10 MB/s. The floor now follows the highest rate of the last 30 s of backlog.
3. Between busy hubs even a 64 kB range took 0.25 to 0.5 s, against a target of 0.2. Second copies and cache fills ended with windows
   under 1 MB. The target is now 0.6 s at hubs, and for a site's uploads while it downloads. A foreign delay above 0.6 s still
   emptied these windows in these runs. The planner now [measures and subtracts it](restored-tests.md#a-delay-that-the-window-did-not-cause).

## Wrong guesses

- **A smaller window during uploads speeds up saves.** It did at half the window (2.2 against 4.1 s), and cost up to a third of the
  hubs' rate. At 70% it gained nothing. The test that required a shorter queue during an upload now requires one under 80 ms.
- **Pausing downloads helps any slow save.** On a fast link the save was slow because of its hub, and a 500 Mbit/s site lost 20 s
  of its link, which it never recovered.
- **Ranges of powers of two** avoid small remainders, but broke five simulated upload tests, and were dropped.
- **Letting a route with short delays exceed the link's window** changed no test's result, and was dropped.

## What stands in the way

- **Saves.** The second copy shares a hub's link with 20 to 50 ranges, and under BBR each of its connections gets about as much as
  one of them. In a traced burst the first hop mostly took 0.3 to 1.5 s and the second ended 0.3 to 2 s later. A hedge then repeats the
  file: sites sent 1.2 to 1.4 times their bytes. The second copy should take turns in the scheduler, with the highest weight.
- **Hubs' event loops** are 60% busy on average and full in bursts, at 250 ranges a second. In the tuning runs, a quarter to a third
  of all requests to hubs were refused, many because the hub was still fetching the bytes.
- **Cache fills take 0.9 s.** A fill asks the segment's two homes, of which one often lacks it, and never the hub that took the upload.
- **Relays can send about half of a burst.** Three links of 1 Gbit/s serve ten sites, so the site links' bound needs the hubs' links too.

## Second series

Traces of the series above showed that a second copy left a busy hub at one block in 0.1 to 0.15 s, long after its bytes had arrived,
and that a 500 Mbit/s site's window fell to 5 MB while its relays were slow. One machine has neither the delay nor the busy hubs. So:

1. What do saves gain if one thread call takes all waiting blocks, and if an upload races only a hub that makes no progress?
2. Do the slow sites fill their links with a longer delay target, and the hubs theirs with a larger window? What do saves lose?
3. Does the planner with the restored tests' fixes do as well on real machines? What do ranges of 4 MiB gain, and a higher weight for late prefetches?

Each row is one run of 75 s with random bytes, 12 relays and seed 203, whose site-link bound is 0.45 / 4.4 s. **Runs of one design differ by
about a quarter, so only differences that repeat count.** Compare rows of one set of machines only. In set A, two hubs lost 25 to 30% of their busy time
to steal. B replaced these two, and one of the new ones lost 53%. In C, every hub lost 30 to 72%.

| Set | Design | Turnaround | Saves | Hubs in the first burst: MB/s, event loop % |
|---|---|---|---|---|
| A | The result above | 2.68 / 11.0 | 2.49 / 7.1 | 274, 64 |
| A | **All waiting blocks in one thread call** | 2.25 / 11.5 | 2.18 / 5.8 | 300, 66 |
| A | Also a delay target of 0.5 s at sites, and no race while the hub progresses | 1.91 / 12.2 | 1.80 / 6.1 | 294, 64 |
| A | Also 60 ms of queue in the send window | 2.94 / 9.9 | 2.92 / 9.7 | 294, 62 |
| A | Also **second copies count in the window** | 2.18 / 11.9 | 2.11 / 6.2 | 314, 66 |
| A | Instead 0.5 s for the link and 0.2 s for each route, and 40 ms; **one query for a range of a fill** | 2.71 / 14.8 | 2.32 / 6.9 | 264, 61 |
| A | That, and an overtaken range is repeated | 2.32 / 13.7 | 2.23 / 5.3 | 279, 63 |
| A | Instead a refusal after 0.7 s | 2.05 / 14.8 | 1.95 / 5.7 | 287, 58 |
| A | That, and ranges of 4 MiB | 1.60 / 14.2 | 1.47 / 5.1 | 317, 53 |
| B | Only the thread calls and the single query | 2.47 / 12.6 | 2.44 / 7.1 | 288, 60 |
| B | Also **ranges of 4 MiB** | 2.26 / 11.6 | 2.20 / 6.8 | 313, 54 |
| B | Also 0.3 s at sites, and 40 ms with second copies counted | 1.93 / 11.3 | 1.72 / 6.8 | 278, 51 |
| C | Before the [planner's fixes](restored-tests.md) | 5.46 / 25.9 | 4.73 / 11.4 | 249, 53 |
| C | **With them** | 3.35 / 21.6 | 2.96 / 10.1 | 212, 48 |
| C | Also ranges of 4 MiB | 2.39 / 23.4 | 2.24 / 7.1 | 245, 45 |
| C | With them, **late prefetches like pulls, and 50 ms** | 3.13 / 15.4 | 2.72 / 9.4 | 266, 54 |
| C | The same with ranges of 4 MiB | 2.64 / 14.8 | 2.56 / 6.7 | 281, 47 |

- **The event loop's latency limited each upload.** A block needed about six iterations, and a busy hub's iterations take 10 to 50 ms.
- **Ranges of 4 MiB** lowered the event loop's share and the median save in all four pairs. The runs used them for uploads too. Only downloads
  have them now, because they failed the tests of an upload's failover and of repeated bytes.
- **Late prefetches and the larger window** lowered p99 by a third in both pairs. They were not run apart. The window has its 50 ms only while
  the link delivers under 95% of its highest rate, which keeps the queue of a full link short.

### Wrong guesses

- **That the second copy lacked a share of the link.** It mostly waited for its own hub's event loop.
- **That slow sites only need a larger window.** With 0.5 s their links were no fuller, and with short route targets their ranges shrank. They lose
  their link while the segments are not yet at their hub, and while the hubs, which share equally, are the limit. A fast site recovers that time, and they cannot.
- **That late ranges of an upload come from packet loss.** Sites retransmitted almost nothing. One range of most first uploads takes 0.3 to 0.6 s,
  probably on a new connection behind the upload's own queue. Repeating it (`experiments/overtaken_ranges.patch`) gained nothing that the runs could show,
  and not racing a hub that progresses failed the test of a congested hub.
- **That a later refusal would spare the hubs.** It halved the refusals, and doubled the races.

### Result of the second series

Full runs on a fourth set of machines, whose hubs lost 7 to 44% of their busy time to steal. The harness verified every delivery.

| Code | Payload | Relays | Seed | Turnaround | Saves | Bound | A site's MB/s in the two bursts |
|---|---|---|---|---|---|---|---|
| a7b0af5: pulls weigh 8 and late prefetches 6 | random | 12 | 601 | 2.73 / 91 | 1.90 / 6.8 | 0.45 / 11.8 | 68, 65 |
| | random | 0 | 601 | 36.4 / unfinished | 2.25 / 6.6 | 9.5 / 30.6 | 41, 41 |
| The first series' code (20309d2) | random | 0 | 601 | **16.8** / 73.6 | 2.40 / 6.1 | 9.5 / 30.6 | 44, 44 |
| **Pulls download the oldest first, and weigh 16 against 4** | random | 0 | 601 | 23.3 / **66.0** | 2.05 / 5.3 | 9.5 / 30.6 | 42, 38 |
| | random | 12 | 601 | 2.36 / 27.6 | 1.82 / 5.5 | 0.45 / 11.8 | 71, 66 |
| | `crop_int16` | 0 | 601 | 0.71 / 2.94 | 0.52 / 1.4 | 0.15 / 0.23 | |
| The same as merged (2406f90) | random | 12 | 602 | 2.57 / 25.2 | 1.72 / 6.4 | 0.45 / 8.6 | 67, 60 |
| That with a delay target of 0.5 s at sites; not merged | random | 12 | 601 | 2.27 / **21.0** | 1.72 / 5.2 | 0.45 / 11.8 | 73, 66 |

The slowest rounds of the first two rows were at one site, whose machine needed four times the usual CPU time for each byte. It was replaced
after them. Those rows also showed segments arriving up to 50 s out of order: a pull requested them in its balanced order of delivery, ahead of the prefetch.

**Saves and crops gained, and the tail with random bytes hardly did. Without relays, the median is worse than before,** because sites receive 4 to 14% less.
The likely cause is that all sites now want the same few segments at once, which their hubs fetch only then. That was not traced.

| Seconds for a segment with 12 relays and seed 601, p50 / p99 (limit) | Before any burst | Burst | Burst with a hub lost |
|---|---|---|---|
| Queued at its site | 0.31 / 1.2 | 0.31 / 2.3 | 0.26 / 1.6 |
| Saved | 1.8 / 2.8 (0.45 / 1.5) | 1.8 / 5.6 (0.45 / 2.1) | 1.9 / 3.7 (0.45 / 1.0) |
| From then until half of the sites have it | 1.6 / 2.7 (0.34 / 0.79) | 5.5 / 8.1 (0.76 / 2.3) | 3.8 / 6.9 (0.51 / 1.9) |
| Until 90% have it | 2.2 / 3.3 (0.78 / 2.4) | 18 / 25 (9.1 / 18) | 26 / 32 (13 / 21) |
| Until the last has it | 2.6 / 4.0 (0.78 / 2.4) | 23 / 28 (9.9 / 20) | 31 / 40 (14 / 22) |

| Until 90% have a segment, % of the time | Sending or receiving | Event loop | Disk | Waiting for a core | For a full hub link | Other waiting | MB/s out, in |
|---|---|---|---|---|---|---|---|
| A hub, burst | 82 | 55 | 5 | 2 | | 14 | 349, 95 |
| A hub, with one lost | 81 | 56 | 4 | 2 | | 14 | 348, 87 |
| A site, burst | 67 | 17 | 1 | 7 | 16 | 10 | 39, 71 |
| A site, with a hub lost | 64 | 16 | 1 | 7 | 20 | 8 | 36, 66 |

**What stands in the way**

- **The 500 Mbit/s sites receive 42 to 59 MB/s of 62 during the bursts,** although they have a backlog. Over 100 s, that is the 15 s between p99 and its bound.
  The longer delay target recovered 6 s in one run. As a default it would lengthen the queue and the timeouts of slow links, so it should apply only to a fast link that is behind.
- **Hubs send 310 to 360 MB/s of 425.** Without relays the load exceeds their links for most of the run, so each lost percent adds about 2 s to p99.
- **A save** takes 0.3 s to queue, 0.3 to 1 s for the first hop, and 0.3 to 1 s more for the second copy.
- **With crops,** the slowest rounds decode and read 140 to 210 segments on three cores.
