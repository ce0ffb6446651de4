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

## Third attempt: 24 hubs and 200 sites as real processes

`python -m benchmarks.scale growth --hubs 24` on a 32-core virtual machine, one run for each row. The host delayed its CPUs for 150, 1,850, 820
and 13 s in these runs, so the second and third rows overstate their times. Other changes landed in between: the third row has no rollback
check of hubs, and the fourth none of sites.

| | Start of all nodes | A hub's CPU at 4.2 saves a second | Reports a second | Save p50 and maximum |
|---|---|---|---|---|
| Before | 75 s | 48 to 53% | 960, computed | 155 to 258, 917 ms |
| Report stamps, rotating reports, paced retries | 155 s | Timed out | | |
| Also: a site delays its disk inquiry; pauses between polls | 32 s | 31 to 36% | 120 to 180 | 129 to 645, 2,010 ms |
| Also: checks of replicas are paced, and saves expedite polls | 36 s | 31 to 35% | 100 to 130 | 87 to 93, 175 ms |

The last two runs verified all 14,925 deliveries. In the last, `status` took 1.1 s, and with three hubs down a site restarted in 0.7 s and a
hub in 1.1 s. A hub had at most 1,330 descriptors. Provisioning takes 2.5 s. `benchmarks.rounds --profile growth --scale 0.001 --loopback`
with 750 agents verified 44,940 deliveries in the second and the third state, with a turnaround p99 of 12.6 and 2.9 s.

What grew with the network:

- **Copies of reports.** A starting hub asked each peer for each site's report: 24 x 23 x 200 = 110,400 requests. It now lists a peer's
  stamps in one request, and copies only later reports. We expected that to be the start's storm. The second row shows that it was not the only one.
- **Disk inquiries.** Each starting site's inquiry passed between all pairs of hubs with all its answers, up to ten times a second. We found this by
  reading the code, and a delay ended the storm. The sites' rollback check has since been deleted.
- **Routine reports.** A busy site sent one to each hub every 5 s, and each was a commit. They now rotate over the hubs, three at a time.
  Readers take the latest of any hub. Always the same three would lose a minute of commits with those hubs; rotation loses 5 s more.
- **Polls of unfollowed hubs** are up to 33 s apart instead of 11. A site polls one at once if its best hub cannot reach it or reports other counts of
  unavailable segments. The cost: a cut between only that site and that hub is noticed that much later.
- **Retries** of a site's pings and catch-up polls, of a hub's first read, and of its checks of replicas slow down by the factor *H* / 6.
- **Syncs for frequent adds.** A hub has a budget of 50 responses with adds a second, and beyond it tells its peers to pause. The requester
  pauses, not the responder: a held poll's vector grows stale, so all 23 peers would send the same records.

The pause by itself, in the simulator with 10 hubs, round trips of 2 ms and three clients that save as fast as they can:

| | Hubs' syncs for a save | Saves in 2 s | Slowest save |
|---|---|---|---|
| No pause | 9.5 | 484 | 22 ms |
| Pause | 8.7 | 136 | 182 ms |
| **Pause, except while a save awaits that hub's add** | 3.5 | 429 | 26 ms |

With round trips of 88 ms and 6 hubs, the delay from "saved" until every site lists the segment did not change at 20 and 80 saves a second (p50 110 and
120 ms). With 24 hubs and 4 saves a second, `simulated_mesh` now counts 821 requests a second instead of 1,794, mostly because the disk states are gone. The delay is
30 ms at p50 and at most 90 (before: 60 and 190), and 220 and 350 ms after the origin vanishes (before: 225 and 280).

Twelve real hubs on 4 shared cores could not separate the changes: all hubs' CPU for a save was 46 and 59 ms as chosen, 38 and 67 ms without
pauses, and 44 and 54 ms without paced checks. Starved hubs hardly reach the budget.

| `mesh` on the 32 cores | A hub's CPU, idle and at 4 saves a second | Saves a second | All hubs' CPU for each | Requests for each |
|---|---|---|---|---|
| 24 hubs before, disk, 48 clients | 21, 52% | 126 | 195 ms | |
| 24 hubs with pauses, disk, 48 clients | 10, 16% | 121 | 142 ms | 13.9 syncs, 4.9 surveys, 6.3 others |
| 24 hubs as chosen, tmpfs, 192 clients | 10, 16% | 391 | 54 ms | 4.2 syncs, 0.6 surveys, 4.2 others |
| 6 hubs as chosen, tmpfs, 48 clients | 3, 11% | 195 | 34 ms | 1.7 syncs, 0.3 surveys, 3.8 others |

**What stands in the way** of 30 ms with 24 hubs, and of 600 saves a second with 6, which allows 10 ms. A save costs 34 ms with 6 hubs, and few of its
requests are syncs. It is stored three times, because the receiving hub is seldom a home, and one copy is then hashed, vouched for and deleted.
A profile of two saturated hubs of 6 (`py-spy --gil`, on shared cores) is flat:

| Share of the samples | |
|---|---|
| Handing work to a thread (`ThreadPoolExecutor.submit`) | 8% |
| Handing a response to the server's threads, and starting to read a body | 11% |
| Commits, without their fsync | 8% |
| Syncs, on both sides, without their transport and commits | 8% |
| Checks, vouches and moves | 6% |

By `perf`, 55% of a hub's time is the interpreter and 19% the kernel. An empty `Ping` costs about 0.9 ms at the client and 1.3 ms at the server, with four
thread switches at the client. Reading the response in one call saved 0.3 ms, but would remove the bound on its size. So the targets need several saves
in one request, or sites that upload to a home, and not a cheaper catalog.

An idle hub still makes and answers *H* - 1 heartbeats a second, which is the 7% between 6 and 24 hubs. Longer polls, with a few monitors for each hub,
were not built: a silent failure would take 4 s instead of 2.5 to be known everywhere, and read barriers wait for the next sync with each member.
