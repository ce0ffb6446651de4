# Hedging an upload

**Problem.** A failing hub may add 2 s to a save. A frozen one added 2.6 s, and a slow disk 4.1 s. A hedge takes as long
as a usual save, so it must start within 2 s, yet healthy saves take up to 3 s under load. Progress cannot tell the two
apart, because buffers absorb all 40 MB. [The upload route](upload-route.md#hedging) has the earlier attempts.

**Choice.** Ask the hub. During an upload, its sender pings the hub ten times a second. It hedges after 0.5 s with neither
an answer nor progress, or when the hub refuses the ping because a write has waited about 0.6 s for its disk. All three
times grow on a slower link. The progress deadline remains for a hub that is responsive but slow.

**Method.** Six hubs and one site in network namespaces, on tmpfs, without added delay. Links of 420 Mbit/s from the site
and 280 between hubs give a usual save of 1.3 s. The slow disk is a queue in the hub's process, at 5 MiB/s and 0.16 s
for each sync. Each fault starts 0, 0.6 and 1.1 s into a save, and two more saves follow it.

```sh
export PYTHONPATH=.:experiments/variants  # As root:
unshare --net python -m experiments.upload_route.faults fail frozen second 0 0.6 1.1
unshare --net python -m experiments.upload_route.faults repeat 30 --sigma 0.35
```

The slowest save of three alternating runs on a 32-core machine, in seconds, as `163f88a` / `9c88daf`:

| Fault | First hub | Second hub | Another peer |
|---|---|---|---|
| Killed | 2.41 / 2.50 | 3.12 / 2.34 | 1.61 / 1.37 |
| Frozen | 3.83 / 2.91 | 4.18 / 3.11 | 1.36 / 1.42 |
| Cut off silently | 3.60 / 2.91 | 3.91 / 2.87 | 1.41 / 1.54 |
| Slow disk | 4.15 / 2.85 | 4.07 / 3.17 | 1.42 / 1.43 |

Without faults, neither version hedged any of 90 saves. With link rates that vary at random, 90 saves had 11 / 0 extra
transfers, and the slowest took 4.16 / 2.91 s.

## Each part alone

Three runs of `56ac2c3` with one part disabled, for the frozen hub and the slow disk.

| Part | With it | Without it | Outcome |
|---|---|---|---|
| A hedge names the slow hub, which then does not get the second copy | 2.87 s with a frozen first hub | 3.98 s | Kept |
| Repair skips a segment whose upload is still sending its second copy | 3.17 s with a slow second hub | 3.87 s | Kept |
| A hedge also avoids the slow hub's peer | 3.18 s in the worst case | 3.25 s | Removed |
| A hub that loses a hedge ranks last for 10 to 160 s | 3.18 s in the worst case | 3.18 s | Now the variant `demotion` |

Demotion did shorten the saves directly after a slow disk's first one, by up to 0.4 s. With a slow second hub it cut
their extra transfers from 18 to 1. But a real site uploads less often than every 10 s, and one lost hedge also diverted
all its downloads.

Repair was the surprise. It copied a segment 0.5 s after the first hub had stored it, beside the second copy and often to
the same hub, which halved that copy's rate. This needs no fault, only a second copy that lags by 0.5 s.

## Wrong guesses

- **A ping that waits for the disk**, so that silence covers every fault. A slow disk accepts a chunk every 0.4 s, which
  hid the silence, and the hedge started after 1.8 s. The hub now answers at once.
- **Only a disk accepts bytes in bursts.** In simulated time, a congested hub also cancelled its own hedge with each
  chunk. It must now keep its deadline for 1 s first.
- **Keeping the wait for the reply.** When the second hub failed, the site hedged too, and never won. It now waits 0.65 s
  longer. In one run of 80 saves on varying links, that left 2 extra transfers instead of 4.
- **Retrying a failed hub whenever the others are silent.** Each retry allowed the next, so an upload whose attempts all
  timed out never failed. A hub that answered probes but not the upload allowed no retry. A retry now needs every attempt
  to be stalled, and one of them to be its hub's first.
- **Repair skips any segment that is arriving.** A stalled duplicate upload then left a saved segment with one copy.
  Repair now skips only a segment that is not listed.

## Slow links

At 4 Mbit/s a save once took 192 s. An upload listed its hubs only at its start, so it aborted itself when its own hub
seemed silent and another had appeared. On a saturated link, failing syncs cause both. A test in simulated time
reproduced the error. Hubs are now listed when a hedge is due, syncs do not judge an upload, and the attempt that has
sent the most is never cancelled.

When a link slowed abruptly to 4 Mbit/s, three overdue attempts shared it to the end: 217 and 221 s in simulated time.
A hedge that is slow too now counts as a throughput sample, which gives 93 and 89 s.

With real processes at 4 Mbit/s, on a busy machine and without a pull, the slowest of three saves took 86 s before and
84 s after. Behind a 5 s queue it took 88 and 86 s.

## Small segments

An upload tolerated silence for as long as 12 MB take, because a probe may queue behind that much. For 40 MB that is a
third of a save. For 1 MB it is twelve saves, although the site logs the hub as down after 3 s.

```sh
unshare --net python -m experiments.upload_route.faults --site-megabits 4 --queue-seconds 5 small
```

`--variant experiments.upload_route.segment_silence` selects the second rule below, with the review's two additions.
One save of 1 MB takes 2.3 s on this link. Six to twelve runs shared an 8-core machine. In seconds:

| Silence allowed after a failed sync | One save after a cut | 24 saves, 0.2 s queue | 24 saves, 5 s queue |
|---|---|---|---|
| As long as 12 MB take | 22.9 to 28.1 (5 runs) | 57 to 59 (3) | 56 to 63 (6) |
| As long as the segment takes | 4.8 to 5.3 (5) | 54 to 61 (3) | 96 and 123 |
| **Twice as long as all running uploads take** | 6.6 to 8.6 (6) | 55 to 56 (3) | 55 to 69 (7) |

Behind a long queue, syncs with healthy hubs fail too, so the second rule hedged on a link that was already full. The third
still costs a few seconds there. Four runs each in the last column's first and third rows hit a time limit after their
24 saves, and were timed from their traces. Two further runs timed out in the warm-up.

Counting the running uploads at each check made a test loop forever: the hedge raised the count, so the silent attempt
seemed healthy and cancelled it. The count is now taken at an attempt's start. After the runs above, a review added the
0.5 s minimum and the doubling after a late answer, which the longer timeout already had.

## Open

A fault just before the reply costs a usual save plus about 0.6 s, which exceeds 2 s where saves take over
1.4 s. A first hub that answers its site but has lost all its peers is hedged only by the deadline, after about 3 s.
A node without any throughput sample waits 5 s.
