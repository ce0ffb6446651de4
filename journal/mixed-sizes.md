# Small segments beside huge ones

## The problem

A full-size run of `mixed_sizes` (seed 813, 12 relays: two segments of 2 GB beside five tiny ones a second) showed two faults.

1. Tiny segments reached half of the sites after 32 s (p50), and one pull timed out with 20 of them pending. The planner served a priority in
   the order of arrival, and a pull raised the huge download above every prefetch. Uploads looked fine (p99 0.66 s), but only because eight ranges
   do not fill the window of 1 Gbit/s. In the simulator, a tiny segment behind a large upload at 125 Mbit/s took up to 7.7 s.
2. A site with 1 Gbit/s suspended its download of one huge segment for the last 20 s of its upload of the other, and four pulls timed out.
   `_should_pause` takes a window below 4 MiB for a slow link. Tiny segments never open the window, and a download that is paused from its start
   cannot open it either. The simulator reproduces that.

## The rules

1. **Small files overtake large ones**, in both directions, by at most one range's bytes after each range of a large file. Moves do not overtake.
   Without the limit, a backlog of small files would stop a large one. The pass runs only while a queue has files on both sides of 512 KiB.
2. **A download of 128 MiB or more receives 16 MiB before it can pause.** They open the window of a fast link. On a slow one, they delay the
   upload once, by at most an eighth of the download.

So a workload of only small segments, or only of 6 to 100 MB, meets neither rule.

Two alternatives were not built. Pausing only after a range has met a queue would cover downloads of every size, but it changes a site's first download in every workload,
and one late range would pause it again. Prefetch workers that do not wait for huge downloads would remove MS1, but the checks for cache space do not count
the downloads in progress. MS1 and MS2 in the [known issues](../docs/known-issues.md) remain.

## Measurements

In the simulator (`tests/simulation/test_mixed_sizes.py`), with links of 1 Gbit/s unless stated:

| Case | Rule | Before | After |
|---|---|---|---|
| Slowest of several tiny segments beside a download of 1 GB, from publication to the cache | 1 | 7.0 s | 0.28 s |
| The same beside an upload of 250 MB at 125 Mbit/s | 1 | 7.7 s | 0.32 s |
| A download of 250 MB beside a long upload, after only tiny segments | 2 | Suspended | Completes |

With real processes, one run of each version on four cores of a saturated machine (load average 70 to 100 on 32 cores), so only the large differences count:

```
python -m benchmarks.rounds local --profile mixed_sizes --scale 0.1 --hubs 3 --sites 5 --agents 10 \
    --hub-egress "3400 Mbit/s" --segments-per-hour 9000 --duration 50s --seed 1
```

| Seconds, p50 / p99 | Before | After |
|---|---|---|
| Tiny, until saved | 0.13 / 6.6 | 0.08 / 0.36 |
| Tiny, from the save to half of the sites | 0.69 / 32 | 0.07 / 0.38 |
| Tiny, to the last site | 30 / 65 | 0.17 / 5.1 |
| The two huge ones, to the last site | 34 and 67 | 35 and 62 |
| Turnaround of tiny rounds, which needs the huge ones too (bound 0.39 / 53) | 0.44 / 57 | 0.11 / 52 |
| The same, not counting the huge ones | 0.40 / 57 | 0.11 / 25 |

Two tails were not traced. The 5.1 s are probably the suspension during an upload. The 25 s are probably agents whose previous pull still waits for a huge
segment: a pull includes only what was listed at its start. The change was not run at full size.
