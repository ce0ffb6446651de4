# Overload and the hard cases, on one machine

**Question.** Beyond what the links carry, does the network degrade smoothly, with saves first? A collapse would show as falling
goodput, starved saves, tiny segments behind a large one, growing memory, or errors.

**Answer.** No run lost, repeated or corrupted a segment, and memory stayed bounded. Two things gave way: saves starved on slow hub
links, which is fixed, and tiny downloads wait behind a large one, which [mixed-sizes](mixed-sizes.md) fixed later (OL1).

## Method

`python -m benchmarks.rounds local --topology-seed 101` with seed 1, random payloads and no relays, on 6 cores of a shared virtual
machine. Links are `tc tbf` with a buffer of 50 ms, **without delay**. Nodes used 1.5 to 4.6 cores, and waited for one up to 21% of the time
where that was read. **Each row is one run**, and repeated runs differed by up to a factor of two in the median save.

Scaling keeps each transfer's duration, but not the product's fixed sizes. So these runs describe slow links, and do not predict the full size.

| Setup | Options | A hub's link | A segment |
|---|---|---|---|
| A | `--hubs 4 --sites 8 --scale 0.05` | 62 Mbit/s | 2 MB |
| B | The same with `--scale 0.08` | 100 Mbit/s | 3.2 MB |
| C | `--hubs 3 --sites 6 --agents 6 --scale 0.3`, caches of 150 to 300 MB | 363 Mbit/s | 12 MB |

In each, the hubs' links carry about 5,100 segments an hour. Ramps use `--profile uneven`, 20 to 40 s of load, and a timeout of 15 s, or 20 s in B.
Rates are in MB/s over the last 25 s of the load, or the last 15 s of the shortest. *Delivered* counts each segment once for each site that
received it. A *late* save exceeded the timeout, and stayed in its outbox. *Sent* is the sites' traffic over the bytes that were saved in time.

## The ramp before the fix

| Setup | Segments an hour | Offered | Saved | Delivered | Hubs' links used | Save p50 / p99, s | Late saves | Sent | Peak memory of a hub and a site, MB |
|---|---|---|---|---|---|---|---|---|---|
| B | 2,500 | 1.9 | 1.9 | 13.4 | 43% | 1.1 / 3.0 | 0 of 23 | 1.28 | 126, 111 |
| B | 5,000 | 4.9 | 4.7 | 25.2 | 88% | 2.4 / 12.5 | 0 of 56 | 1.44 | 182, 125 |
| B | 10,000 | 8.8 | **6.3** | 25.3 | 91% | 7.9 / late | 11 of 111 | 1.57 | 225, 134 |
| B | 20,000 | 17.8 | **9.2** | 22.1 | 96% | Late | 101 of 219 | 2.55 | 247, 141 |
| B | 40,000 | 35.2 | **7.2** | 21.0 | 92% | Late | 315 of 444 | 2.91 | 258, 144 |
| C | 10,000 | 32.6 | 35.0 | 62.9 | 88% | 1.6 / 5.9 | 0 of 83 | 1.07 | 285, 184 |
| C | 24,000 | 80.0 | 46.4 | 52.0 | 87% | Late | 28 of 134 | 1.57 | 354, 201 |

At 363 Mbit/s, saves keep up at twice the rate that the links deliver, and downloads fall behind first. At 24,000 they had 39% of the hubs' traffic;
the send window gives second copies at most half. At 100 Mbit/s they had under a fifth, and their rate fell as the load rose.

## Saves starved on slow hub links

Traces of A showed ranges of 64 kB between hubs that took 0.3 to 1.1 s. One second copy waited 24 s for its first range, because its
route's window had shrunk to two blocks. After 2.5 s or more a site sent its file to another hub, which started another second copy.

The send window should have prevented that, but **its controller ran only 3 to 8 times at each hub**, against over 500 with a lower minimum. It starts at a backlog of 4 MiB, and a response counts
with at most what it delivers in 0.5 s, so a link under 67 Mbit/s never reaches that. And its minimum of 2 MiB is five times this link's buffer.

| Setup A with `--agents 8`, 12,000 an hour, 6.6 MB/s offered | Saved | Delivered | Save p50 / p99, s | Late saves of 100 | Sent |
|---|---|---|---|---|---|
| Before, three runs, the first two with tracing | 4.3; 4.0; 4.2 | 15.7; 15.5; 15.5 | 8.7; 10.2; 10.7 / late | 28; 24; 31 | 2.07; 2.04; 2.32 |
| Always a minimum of 256 KiB | 7.1 | 12.7 | 1.5 / 9.1 | 0 | 1.34 |
| Always a minimum of 128 KiB | 7.2 | 13.6 | 1.4 / 4.7 | 0 | 1.22 |
| **128 KiB for 30 s after a slow second copy**, two runs | 7.0; 7.1 | 13.9; 13.1 | 3.2 / 9.0; 1.6 / 7.1 | 0; 0 | 1.29; 1.36 |

The controller starts at twice the minimum. The ramp of B with the fix:

| Segments an hour | Offered | Saved | Delivered | Hubs' links used | Save p50 / p99, s | Late saves | Sent | Peak memory, MB |
|---|---|---|---|---|---|---|---|---|
| 10,000 | 8.8 | 9.6 | 20.5 | 79% | 1.6 / 4.7 | 0 of 111 | 1.27 | 182, 130 |
| 20,000 | 17.8 | 18.3 | 12.8 | 88% | 3.7 / 8.1 | 0 of 219 | 1.20 | 198, 134 |

**Downloads pay for it.** They lose 10 to 42% of their rate, and the hubs' links are 3 to 12 points less full. A round also requires more
segments if they are saved sooner. So the median turnaround at 10,000 went from 12 s to beyond the timeout of 20 s. At 20,000, eight pulls ended
with pending segments. Rates below the links' capacity were not compared before and after.

- **A minimum that is always low failed in the link model.** With one slow client and pings that are late for another reason, a hub of 425 MB/s
  shrank its window, and then left most of its link unused for 1 to over 5 s of a burst. A low rate does not show a slow link, but slow second copies do.
- **A lower limit for each client too** admitted three ranges of 2 MiB at once, and failed the test of a short queue at 12 MB/s.
- Once a hub has delivered 2 MiB in a round trip plus 20 ms, that rate sets the minimum, as before.

## The hard cases

Setup A before the fix, two runs at a time. Seconds, p50 / p99, with the fluid bound in parentheses.

| Profile | Rounds | Turnaround | Saves |
|---|---|---|---|
| `synchronized --agents 100` | Synchronized | 13.2 / 29.6 (1.6 / 7.0) | The same |
| | The others | 38.6 / 50.2 (33.5 / 52.2) | 13.9 / 36.0 (0.32 / 3.2) |
| `one_region` | Of the busy region | 3.9 / 8.1 (0.32 / 0.59) | 3.8 / 8.1 |
| `mixed_sizes` | Tiny | 1.8 / 76.9 (8.8 / 49.7) | 0.19 / 2.8 |
| | Tiny, at the sites of the large | 2.0 / 52.4 (7.8 / 28.3) | 0.26 / 3.1 |
| | Large | 20.5 / 22.6 (16.0) | The same |
| `returning` | Of the returning site | 31.8 at most (30.0) | 2.5 / 4.1 |
| | Of the others, before the return | 0.91 / 2.0 (0.32 / 0.64) | The same |
| | After it | 1.4 / 4.0 | The same |
| `repair` | All | 3.2 / 27.2 (0.50 / 10.3) | 2.8 / 25.1 |

With the fix, `synchronized` saved its rounds in 10.5 / 18.4 s and the others in 1.3 / 15.5 s, but their turnaround rose to 58.6 / 73.9 s.
The repair copied all 97 segments of the lost hub, the first 6.3 s after its loss and the last after 50 s, while the hubs' links were 94 to 97% full.

### Tiny segments behind a large one

Their saves overtake a large upload, because each upload has at most eight ranges outstanding. Their downloads do not. At the site with
500 Mbit/s, tiny segments arrived within a second until the first large one was saved at 36.5 s. The next arrived with it, at 96 s.

The planner serves one priority in the order of the starts. That is best for a pull of everything, which needs the large segment anyway, and the
bound does the same. It is wrong for a pull that excludes the large one while another agent waits for it (OL1). Adding `is_large` to `Transfer.get_order` passes that
test and `tests/transfer/test_planner.py`. It was not merged, because a backlog of small segments would then delay large ones, and that was not measured.

## A site that returns after a day

`python -m benchmarks.scale site-return --hubs 3 --segments 72000 --duration 8`, with the fix, on loopback. The backlog's segments have 16 kB, the
site's `download_rate_limit` is 10 MB/s, and each cache holds a sixth of the backlog. Both sites save 1 MB about once a second. **A test suite shared the
cores**, so the times are only upper bounds, and the idle saves are no baseline.

| Figure | Measured |
|---|---|
| Until the site is ready | 1.6 s |
| One agent's pull of the whole backlog, each segment once | 140 s; its bytes need 115 s |
| Saves at the returning site, p50 and longest | 0.58 s; 1.4 s |
| Saves at the other site | 0.04 s; 0.16 s |
| From a fresh save to a second agent with `order="newest"`, p50 and longest | 2.6 s; 142 s |
| The site's peak memory | 226 MB |

The longest wait lasted for the whole backlog. That order leaves behind a segment that newer ones overtake, which is the likely cause. It was not traced.
