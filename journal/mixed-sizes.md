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
