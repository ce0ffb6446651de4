# The baseline

Later versions are measured against commit **`fa9fa863d1747aa44e235eb97894406883e55c76`**: the first complete round
exchange, before any tuning. [benchmarks/README.md](../benchmarks/README.md) defines the figures.

## Set-ups

| | Small segments | Large segments | Separate machines |
|---|---|---|---|
| Hubs, sites, agents | 6, 40, 150 | 3, 4, 15 | 3, 4, 15 |
| Segment size, rounds an hour | 100 kB, 42,000 | 40 MB, 6,000 | 40 MB, 3,000 |
| Virtual machines (AMD EPYC) | 1 with 32 cores and one ext4 disk | the same | 7 with 4 cores, one for each node |
| Link from site to hub | loopback | loopback | 20 ms round trip, capped at 1 Gbit/s, tunnelled, MTU 60,000 |

```sh
python -m benchmarks.rounds local --segment-size 100kB --rounds-per-hour 42000 \
    --warmup 5s --duration 15s --timeout 20s --runs 6
python -m benchmarks.rounds local --hubs 3 --sites 4 --agents 15 --rounds-per-hour 6000 \
    --warmup 5s --duration 10s --timeout 12s --runs 6
# With seeds 1 to 3, each followed by `host` on every machine:
python -m benchmarks.rounds prepare plan --hub-hosts h1,h2,h3 --site-hosts s1,s2,s3,s4 \
    --hubs 3 --sites 4 --agents 15 --duration 100s --timeout 20s --seed 1
```

## Figures

Times are in milliseconds, as p50 / p99. No run was void and no round was unfinished. **Only the first column has
1,000 rounds; the p99 of the others is provisional.**

| | Small segments | Large segments | Separate machines |
|---|---|---|---|
| Timed rounds | 1,060 | 95 | 249 |
| **Round turnaround** | 64 / **128** | 349 / **636** | 1,342 / **3,272** |
| p99 of the best and worst run | 102, 146 | 486, 636 | 3,272, 3,505 |
| (a) saved | 63 / 121 | 349 / 636 | 1,342 / 3,272 |
| (b) handed | 21 / 117 | 0 / 22 | 12 / 33 |
| Turnaround at fast sites | 59 / 114 | 343 / 632 | 1,294 / 3,001 |
| Turnaround at slow sites | 70 / 140 | 377 / 636 | 1,358 / 3,384 |
| Pull and commit | 34 / 122 | 17 / 539 | 38 / 2,520 |
| Start delay | 0.1 / 0.8 | 0.2 / 0.5 | 0.2 / 0.6 |
| Saved to listed | 58 / 136 | 48 / 101 | 44 / 314 |
| Plain 40 MB TCP transfer | 21 / 50 | 17 / 33 | 904 / 2,322 |
| Number of plain transfers | 48 | 30 | 150 |
| WAN bytes per unique byte, worst site | 1.001 | 1.000 | 1.087 |
| Verified deliveries | 170,394 | 1,816 | 3,766 |

## What they show

- With 40 MB segments, saving is the whole turnaround: (b) stays near 30 ms. On loopback the median save takes
  20 times as long as a plain transfer, with all seven nodes writing to one disk.
- A learner that exhausts `pull()` waits far longer than (b): 2.5 s at p99 on separate machines. A pull covers every
  listed segment, so the likely cause is waiting for those that are still downloading.
- On separate machines the worst site downloaded 8.7% more than the unique bytes. The cause was not investigated.
- On separate machines p99 turnaround is 1.4 times that of the plain transfer, but that ratio is optimistic. 40 MB
  takes 320 ms at 1 Gbit/s, and the plain transfer's median was 904 ms. It includes TCP slow start, and shares the
  tunnel with the load. The idle link was not measured.

Not measured: 40 sites with 40 MB segments, any failure, saved-to-readable lag, upload latency during catch-up, and
the time to restore two copies.

## Choices in the harness

An agent cannot know during a run what other hosts have saved. A channel between the hosts would tell it, but would
fail in the partitions that the benchmark should measure. Trusting the end of a pull would reward a system that lists
segments late. Instead each agent pulls until it has everything *scheduled* 5 s before its round ended, which is a
superset of what was *saved* by then, and the report selects the required deliveries afterwards.

## Small saves with scarce CPU

Three alternating pairs at 3e8e776 met a busy host in every run. In milliseconds:

| Turnaround | Baseline | 3e8e776 |
|---|---|---|
| 40 MB, p50 | 557, 522, 486 | 453, 255, 242 |
| 100 kB, p50 | 157, 97, 115 | 388, 1,578, 195 |
| 100 kB, p99 | 458, 276, 436 | 1,344, 7,282, 1,184 |

The first guess was that 44f4d87 hedges small uploads too soon under overload. Three pairs against 63edc52, which precedes it,
did not support that. On a quiet host the p50 was 63 to 78 ms before and 59 to 64 ms after. Under `taskset -c 0-5`, it was 524
to 698 ms before and 318 to 554 ms after.

The same restriction reproduces the gap to the baseline without a busy host ([figures](earlier-measurements.md#against-the-baseline)).
A whole run, with its start-up, took 160 to 165 s of CPU time against 127 to 141 s. The median save took 2.9 to 6.3 times as long,
and the median hand-over about twice as long. So either the extra work saturates the cores, or a save now waits for the scheduler
more often. Neither has been profiled.

## The baseline, 0.2.0 and 0.3.0

The baseline's harness drove all three releases, through `PYTHONPATH`, on an idle 32-core AMD EPYC VM over loopback, with random bytes
and no relays. 0.3.0 is 9106c1e. Each of the new seeds 7110, 7120 and 7130 ran every release, in a rotating order. The commands are the first
two under [Set-ups](#set-ups), with `--runs 1`, and `--duration 15s` for 40 MB and `12s` for 100 kB. No run was void, and no round unfinished.

| Milliseconds, by seed | Baseline | 0.2.0 | 0.3.0 |
|---|---|---|---|
| 40 MB: turnaround, p50 of 24 to 28 rounds | 377, 286, 289 | 299, 240, 239 | **232, 177, 196** |
| The slowest round | 880, 470, 660 | 679, 327, 466 | **520**, 338, **372** |
| (a) saved, p50 | 377, 286, 289 | 299, 205, 203 | 232, 177, 196 |
| Pull and commit, p50 | **17, 16, 14** | 219, 195, 148 | 125, 101, 116 |
| CPU seconds of the whole run | 54, 44, 47 | 91, 53, 54 | 64, 53, 58 |
| 100 kB: turnaround, p50 of 142 to 144 rounds | **59, 61, 63** | 170, 207, 210 | 72, 76, 73 |
| p99 | **98, 92, 133** | 621, 545, 580 | 146, 176, 255 |
| (a) saved, p50 | 59, 61, 63 | 87, 109, 102 | 70, 76, 71 |
| Pull and commit, p50 | 30, 29, 32 | 250, 256, 246 | 52, 50, 54 |
| CPU seconds of the whole run | 122, 121, 126 | 243, 226, 231 | 173, 170, 179 |

- With 40 MB, 0.3.0's median round takes 0.62 to 0.68 of the baseline's time, and 0.74 to 0.82 of 0.2.0's.
- With 100 kB, it is 2.4 to 2.9 times as fast as 0.2.0, but **16 to 24% slower than the baseline, and 1.5 to 1.9 times as slow at p99**.
  A run needs about 40% more CPU time than the baseline's, including the start of 46 nodes and 150 agents.
- **A complete pull of 40 MB segments takes 6 to 8 times as long as the baseline's.** Neither gap was profiled.

## Other stores, 0.3.0

[Comparison](../docs/comparison.md) has the commands and the medians, and [the earlier measurements](earlier-measurements.md#other-stores-before-010)
the figures that it had before. The machine was the same kind, with random bytes and no relays. The transfers ran at eecd97d.

| Each run | Save, ms | 100 kB, ms | 8 writers, MB/s | Behind readers, ms | Readers, MB/s | Refused reads |
|---|---|---|---|---|---|---|
| replayhub, PUT | 96, 104, 102 | 13, 16, 16 | 601, 622, 677 | 251, 239, 207 | 1,387, 1,723, 1,759 | 164, 123, 105 |
| replayhub, `publish` | 125, 131, 140 | 24, 26, 29 | 531, 565, 539 | 434, 400, 422 | 1,497, 1,579, 1,524 | 123, 113, 115 |
| Garage | 210, 192 | 96, 52 | 498, 508 | 241, 268 | 713, 876 | 0 |
| SeaweedFS | 151, 156 | 4.5, 4.1 | 875, 844 | 395, 433 | 4,618, 4,769 | 0 |

The peers' first run ended when Garage answered one of the 8 writers with 503. Three durable writes took 24 to 59 ms.
**A save behind readers is slower than before 0.1.0**, when a PUT took 95 ms and `publish` 138, while the readers now get 1.8 times as much.
Those were other machines, and the cause was not isolated. NATS and nginx were not measured again.

| Turnaround at 9106c1e, ms, seeds 7201 to 7203 | p50 | Slowest of 18, 16 and 17 rounds |
|---|---|---|
| replayhub | 767, 988, 791 | 2,790, 2,426, 1,969 |
| Garage with mirrors | 1,118, 876, 1,137 | 2,865, 3,072, 2,042 |
| SeaweedFS with mirrors | 666, 619, 785 | 1,641, 1,570, 1,878 |
| Bound | 320 | 571, 474, 541 |

Hubs had 907 Mbit/s of egress. So replayhub is not twice as fast as either peer here: SeaweedFS was faster in every run.

SeaweedFS's conditions changed for these runs. Each storage node is a data center, which its sites' filers prefer. With compressible payloads,
agents compress with replayhub's zstd settings, because plain level 1 shrinks `crop_int16` only 8.3 times. Each request to a filer uses a new connection:
a filer that had served one slow request answered 404, with `context canceled` in its log, to all later listings on that connection.

## Calls and commands, 0.2.0 against 0.3.0

`python -m benchmarks.interfaces --runs 2` ran three times for each release, alternately, on an idle 32-core AMD EPYC VM, with random
bytes and no relays. 0.3.0 is bdbc4ae. Cells give milliseconds: the median of the three runs' medians, for 0.2.0 and then 0.3.0.

| | 1 kB | 40 MB | 400 MB |
|---|---|---|---|
| `publish` | 14, 24 | 117, 85 | 763, 547 |
| then `wait` | 23, 20 | 36, 73 | 261, 396 |
| Their sum, in each run | 37, 28, 48; 40, 42, 47 | 153, 148, 156; 157, 159, 167 | 1,027, 1,003, 1,100; 900, 943, 969 |
| `pull` of a prefetched segment | 6.6, 5.4 | 12, 9.5 | 45, 53 |
| A remote agent's `publish` | 13, 11 | 108, 67 | 762, 532 |
| Its `pull` | 7.2, 8.6 | 99, 121 | 873, 815 |
| `replayhub publish` | 368, 387 | 558, 554 | 1,567, 1,574 |
| `replayhub pull` | 449, 382 | 468, 420 | 670, 619 |
| curl PUT | 33, 29 | **124, 155** | **769, 904** |
| curl GET | 21, 21 | 103, 96 | 799, 745 |
| `replayhub prune` | 412, 447 | 481, 493 | 711, 762 |

With 100 segments, `list_available` took 2.2 and 3.9 ms, `Agent()` 9.3 and 13.2, `replayhub status` 316 and 368, and `replayhub --version` 136 and 117.
The other calls differed by less than their runs did. Single calls of `publish` with 1 kB, which include each process's first, took 8 to 44 ms.

**The worst regression is a PUT of random bytes by curl:** 25% at 40 MB (runs of 127, 124, 123 against 163, 138, 155) and 18% at 400 MB.
Without `is_incompressible=true`, which the Python client derives from a sample, the site tries to compress the segment while it arrives.
On a saturated machine with tmpfs, a site's CPU time for 40 MB was 560 ms without the parameter, 315 to 320 ms with it, and 275 to 315 ms in 0.2.0
(medians of 10, twice). Its elapsed times were too noisy to show that this explains the whole gap. It stays: the site cannot give up after
the first megabytes, because a column that repeats the first one starts in the middle of the stream.
