# The latency of a save

**Problem.** A save of 40 MB of `crop_int16` took 0.67 s at [full size](full-size-transfers.md), against a bound of 0.15 s. On loopback,
random bytes saved up to 30% more slowly than in 0.2.0.

**Method.** `python -m benchmarks.saves` runs several checkouts side by side, and they take turns save by save. With `--regions`, each node has a
network namespace: 1 Gbit/s and 10 ms from a site to its hub, and 60 ms between hubs. An idle 32-core machine; medians in ms.

| `crop_int16`, 40 MB, six hubs, 7 saves | Queued | Saved |
|---|---|---|
| With the three changes below | 71 | 262 |
| Without the second hub's add | 73 | 334 |
| Without the Unix socket | 108 | 280 |
| With one compression thread | 66 | 319 |
