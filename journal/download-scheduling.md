# Scheduling downloads

The [send window](send-window.md) has replaced this rate controller, which last existed at 2c92436.

## Problem

Admission pools bound how many downloads run, and nothing else. An upload's second copy is then one TCP flow among 200.

The first scheduler gave clients turns in rotation, and let uploads pause downloads for a fifth of the time. It met the
targets on loopback with direct clients, and missed nearly all on separate machines. One sample of `ss -tim` and
`smaps` during the storm showed why. The right-hand column is the first version with pacing.

| | Pauses | Pacing |
|---|---|---|
| In the hub's kernel send buffers | 930 MB | 110 MB |
| Median round trip, 2 ms when idle | 183 ms | 9 ms |
| Anonymous memory outside glibc | 444 MB | 88 MB |

A pause freed nothing, because the backlog was below the scheduler. Granian also holds about seven chunks for each
blocked connection, which explains the memory. And a 1 MB download fits in those buffers, so it probably never counted
as concurrent: 150 clients of that size let no timed upload finish in 15 s.

## Options

Single 30 s runs with 150 direct clients, on the machines of [Capacity](../docs/capacity.md). Plain TCP carried 990 to
1,130 MB/s, and an idle 40 MB upload took 0.5 s. The rates leave out the slow readers, who got about 50 MB/s.

| Option | MB/s | Upload p50 / maximum, s | Peak memory, MB |
|---|---|---|---|
| Pauses | 853 | 2.33 / 4.37 | 757 |
| Pacing at 5 ms of queueing delay, two runs | 667 and 589 | 0.59 / 0.87 and 0.60 / 1.14 | 413 and 407 |
| At 10 ms | 753 | 0.68 / 0.91 | 423 |
| At 20 ms, with bounded cache fills | 925 | 0.76 / 1.41 | 338 |
| At 8 ms in two successive probes, with bounded cache fills | 742 | 0.74 / 1.15 | 304 |

The choice is 10 ms in two successive probes. Not built:

- **`TCP_NOTSENT_LOWAT`** empties the send buffers, but neither Granian's buffers nor the queue of the link.
- **A few senders at a time** cannot fill a fast link with slow sites, and needs a timeout for stalled ones.
- **Strict priority for uploads.** One site that needs 30 s for an upload would stop all downloads for 30 s.

## Further changes

| Change | Without | With |
|---|---|---|
| A refused site tries the segment's homes next, not its fixed standby. Also three probed peers for two | Jain over sites 0.88 | 0.98 |
| At most 8 cache fills, with an empty cache (45 s and 30 s runs) | 665 MB, slowest upload 1.96 s | 422 MB, 1.28 s |
| Random costs for downloads, and a later return to slow start: 1 MB segments on one machine | 370 MB/s | 564 MB/s |
| Each client's first download is always admitted, with 48 shared slots for 96 (first scheduler) | 516 MB | 450 MB |

Seven clients that saturate a hub link of 2 Gbit/s, with 30 ms round trips, stand for the ordinary burst. An idle upload
took 0.6 to 0.8 s. Each row has 11 to 13 uploads.

| | MB/s | Upload p50 / maximum, s |
|---|---|---|
| No pacing | 227 | 1.20 / 1.59 |
| Pacing during uploads | 222 | 0.93 / 1.90 |
| **And for 2 s after them** | 216 | 0.88 / 1.16 |

## What went wrong

- Pacing replaced the pauses, but it protects only the link. On loopback, where the event loop is the limit, a save behind
  150 readers took 253 and 242 ms. Pauses came back for that case alone, and gave 124 and 144 ms in alternating runs.
  That case was detected by counting full loop iterations, which failed when uploads began during slow start. Now each
  upload pauses congested downloads for its first 0.2 s. It is simpler, but three pairs show no clear gain: 129, 310 and
  120 ms before, and 554, 135 and 110 ms after. The pause budget of 1 s covers about half of that benchmark's saves, which
  may be why its median jumps. In the storm, the slowest 100 kB upload took 5.2 and 8.5 times its idle time, against 2.9
  to 4.5 before, on other machines. Three alternating pairs of the one-machine storm with 1 MB segments did show a gain: behind
  direct clients, the 40 MB upload's p99 fell from 4.4-5.8 to 1.1-1.4 times idle.
- The first controller had one rate, which fell by up to 25% for each late probe and then accelerated. It oscillated
  between 130 and 1,600 MB/s. Now a slow estimate of the capacity is separate from the quick reaction to the queue.
- It started at 100 MB/s. On a modelled link of 12 MB/s, it had not recovered from the overshoot after 12 s.
- Granting four turns at once gave a client with eight downloads twice the share of another.
- Exact fairness made all 150 downloads end together, so the next 150 requests arrived at once.
- The benchmark uploaded the missed segments through the restarted hub, whose cache then held all of them. No run had
  relayed anything until `--cold` existed.
- The first reference was the hub's own rate with fewer clients, which hides whatever the hub wastes.
- Three final runs were void because a host missed the benchmark's schedule. The one that lacked only 19 clients and
  5 sites had an upload p99 of 1.24 and 1.63 times idle, at 77% and 60% of plain TCP.

## Slow uploads in the one-machine storm

At 63edc52, the 40 MB upload's p99 was 1.5 to 5.5 times idle behind direct clients, and 10 to 13 times through sites.
That looked like a regression from c3d90ab, but those three runs had shared a machine. Each half of this table is three
alternating pairs on a 32-core machine, with `storm --hubs 3 --segments 20000 --missed 100 --duration 15` on tmpfs.

| Slowest upload over idle | Commit | Direct, 40 MB | Sites, 40 MB | Sites, 100 kB |
|---|---|---|---|---|
| All processes on 8 cores (`benchmarks.scale`) | c3d90ab | 1.4, 1.0, 1.2 | 10.4, 7.5, 7.5 | 8.4, 9.9, 7.8 |
| | 3e8e776 | 1.2, 1.1, 1.1 | 7.5, 8.7, 9.4 | 12.5, 22.1, 9.0 |
| 8 cores reserved for hubs and uploads (`experiments.isolated_storm`) | c3d90ab | 3.0, 1.1, 1.4 | 16.0, 8.2, 5.4 | 20.3, 7.4, 9.0 |
| | 3e8e776 | 0.9, 1.2, 1.1 | 5.0, 5.0, 5.1 | 6.6, 7.5, 4.8 |

The host was busy during the first three of the last six runs, two of which were c3d90ab's.

There is no regression for 40 MB. For 100 kB, the newer commit is slower in all three pairs on shared cores, but not on
reserved ones. The guess that 190 sites and agents merely starve the hubs of CPU was partly wrong: with reserved cores, the
slowest upload still took 0.60 to 0.78 s, and the sites received up to 1,177 MB/s. Only through sites is the second copy's hub
loaded too, and only then do 40 sites reconnect. Neither cause has been tested.
