# What a save costs with many hubs

**Problem.** A save of 10 kB cost all hubs together 26 ms of CPU time with 6 hubs, and 166 ms with 24. Every hub relayed
records to every other, and every check of a replica surveyed all hubs.

Twelve hubs shared 3 cores of a saturated machine, with 4 saves a second, in two alternating runs. Idle, a hub used 8 to 10% of a core.

| Change | Surveys for each save | Syncs for each save | A hub's CPU |
|---|---|---|---|
| None | 38, 36 | 85, 96 | 19.4, 20.3% |
| **A check of a few replicas asks only their homes** (chosen) | 5.9, 6.1 | 92, 78 | 18.5, 18.3% |
| Also: only an origin's two nearest peers poll it at once, and a hub shares 25 polls a second among the others | 6.1, 5.9 | 73, 83 | 18.2, 19.2% |

The paced polls gained nothing measurable, because the relay delay already limits a link to a few polls a second, and they
delay records. `experiments/paced_polls.patch` has them. They may still gain with 24 hubs, which 3 cores could not run.

With saves as fast as possible, neither change had a measurable effect (24 to 28 ms with 6 hubs, and 90 to 99 ms with 12): a check
then covers so many replicas that most hubs are homes.

**What stands in the way.** In these runs, the exchanges of disk states and evidence were as many requests as the syncs (about 78
for each save at 4 a second), and they also go to every hub. With 6 saturated hubs, the syncs are only 2.5 of 7 requests for a save.
The others are the upload, its second copy, and the move from a hub that is not a home, with its two vouches.

## Second attempt: pacing above six hubs

`python -m benchmarks.scale.simulated_mesh` counts requests and delays in virtual time, with 8 sites and 4 saves a second. The delay runs from
"saved" until every site lists the segment. In the last column, the add reaches one peer only, and then its origin vanishes without a reset.
Up to six hubs, nothing changes: their rates are the budget for larger networks.

| 12 hubs, seed 0 | Hubs' syncs a second | Sites' syncs, idle and with saves | Delay p50 and maximum | After the origin vanishes |
|---|---|---|---|---|
| Unpaced | 372 | 42, 67 | 50, 130 ms | 265, 550 ms |
| Paced relays and standby polls | 230 | 25, 48 | 55, 160 ms | 430, 1,310 ms |
| Also: a site streams from its second hub | 233 | 24, 66 | 60, 160 ms | 435, 600 ms |
| **Also: a hub that missed an add passes it on at once** | 233 | 24, 66 | 60, 160 ms | 230, 340 ms |
| The same with seeds 7 and 8, which were not tuned on | 231, 235 | 24, 66 | 40, 100 and 50, 120 ms | 185, 270 and 215, 330 ms |

| 24 hubs, seed 0 | Hubs' syncs a second | All requests | Delay p50 and maximum | After the origin vanishes |
|---|---|---|---|---|
| Unpaced | 1,517 | 2,680 | 60, 170 ms | 200, 280 ms |
| Chosen | 662 | 1,794 | 60, 190 ms | 225, 280 ms |

We expected the heartbeats of many hubs to spread an orphaned add as fast as prompt relays do. The second row shows that they do not.
An "all peers have it" notice from the origin was rejected by reasoning: on a WAN it arrives just when the relay is due.

Each exchange also woke tasks of every link, several of which examine all links. That was a fifth of the simulator's samples with 24 hubs.
Those notifications now come at most every 0.2 s. The gain was not measured by itself.

`python -m benchmarks.scale mesh --hubs 12 --duration 10`, one run each on 3 cores of a machine with a load average of 57, on tmpfs:

| | A hub's CPU, idle and at 4 saves a second | Save p50 at that rate | Saves a second at most | All hubs' CPU for each of those |
|---|---|---|---|---|
| `UNPACED_HUB_COUNT = 99` | 9.9, 19.4% | 107 ms | 23 | 107 ms |
| Chosen | 10.0, 15.8% | 46 ms | 35 | 83 ms |

**What stands in the way.** A save now adds about one sync for each hub: 662 a second against 558 when idle. But three requests still pass
between each pair of hubs every second while saves go on: the heartbeat, `SwapDiskState` and `ExchangeDiskEvidence`. With 24 hubs they are
1,535 of the 1,794. The last two could travel inside a sync, which would change the rollback check's timing and was not tried. Real processes
were not run with 24 hubs, so the target of 30 ms is not shown, and 83 ms with 12 makes it unlikely.
