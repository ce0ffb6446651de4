# The upload route

**Problem.** Two hubs need each segment. The site's link is the narrowest, and a segment's homes are usually distant.

**Tried.** 6 hubs, 6 sites, 24 agents and 3,000 rounds an hour on the network of
[Performance](../docs/performance.md). Two alternating runs, 63 rounds in all. Turnaround in milliseconds.

| Route | Module in `experiments.upload_route` | p50 of each run | Maximum |
|---|---|---|---|
| **Chain through the nearest hub** | | 757, 821 | 1,389 |
| Chain through the first home | `home_first` | 923, 949 | 1,375 |
| From the site to two hubs at once | `two_hubs` | 949, 970 | 1,662 |

To run one, set `PYTHONPATH=.:experiments/variants` and `REPLAYHUB_VARIANT` to its full module name on every host.

**Choice.** The chain through the nearest hub. It costs a third transfer between hubs when that hub is not a home,
which `home_first` saves. With 40 sites, where hubs are short of CPU, that might reverse the order; it was not measured.

**Against the baseline**, in three alternating runs with the same TCP buffers and 80 rounds each:

| | p50 of each run | Maximum | Slowest complete pull |
|---|---|---|---|
| Baseline | 1,023, 1,073, 1,151 | 1,952 | 1,986 |
| `e7b731b` | 795, 810, 829 | 1,692 | 1,081 |

## Hedging

The baseline hedged after 1.5 times the usual duration, and assumed 50 MB/s at first, so a slow link started with three
copies. An attempt now has a deadline that its progress extends (`node/progress.py`).

**Wrong guess.** A failed sync was also taken as a reason to hedge. On a saturated link, syncs with good hubs time out,
and at 4 Mbit/s a site saved nothing in 500 s. The simulated link, which had no syncs, had passed. A failed sync now
counts only before the first throughput sample, and a hedge stops when an earlier attempt recovers. In a second run the
upload had one stream after 70 s, with a third of its bytes retransmitted, and was unfinished when the run was stopped
at 147 s. That case remains open.
