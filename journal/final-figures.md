# The figures of 0.3.0 at full size

## Questions for separate machines

One machine has neither the links nor the cores for 46 nodes at 40 MB, so:

1. Why do 500 Mbit/s sites with a backlog not fill their links, and what do cache fills ahead of demand gain?
2. What are the final figures on new seeds, beside 0.2.0, libtorrent and SeaweedFS on the same machines?
3. Which rate does each size hold, what gives way, and how does it handle the hard cases?

## Slow sites

In every run with random bytes, the slowest rounds were at the six 500 Mbit/s sites, while the 1 Gbit/s sites were within a fifth of their bounds.
Traces showed two causes.

- **Without relays,** equal shares of the full hubs gave every site about 45 MB/s and the same backlog. A round then waits for that backlog
  at its own link's rate, which takes a slow site twice as long.
- **With relays,** a slow site's window held 0.2 s, of which up to 0.12 s was the queue of a busy relay. So its own link idled, and a site in the
  largest region received 41 to 57 MB/s of 62 for 100 s, with a backlog throughout.

Each cell is one run of `peak` with seed 601 on one set of machines: p99 turnaround and, in brackets, p99 of the saves, in seconds.
The short runs have 96 rounds, so their p99 is one round, at a slow site. "Told" means that a patch named the slow sites.

| Design | 75 s, no relays | 75 s, 12 relays | 150 s, 12 relays |
|---|---|---|---|
| Bound | 14.6 | 3.2 | 11.8 |
| Before | 24.4 (3.4) | 7.8 (3.8) | 22.6 (3.8) |
| A window of 0.5 s for late prefetches | | 7.0 (3.9) | |
| That, and slow sites (told) prefetch with a pull's weight | 17.7 (5.0) | 5.6 (5.6) | |
| A pull's weight if the backlog arrived faster than the link (`experiments/critical_prefetch.patch`) | 21.0 (4.4) | 8.5 (3.5) | |
| That, and a window of 0.4 s | 22.2 (3.0) | 6.1 (3.4) | |
| That patch, with 3 upload connections at sites and 16 at hubs | 21.3 (3.0) | 7.6 (3.8) | |
| All weights of slow sites (told) times 4 | 16.1 (4.3) | | |
| That, and always 0.4 s at those sites | 16.4 (3.7) | 7.3 (5.7) | |
| **Weights times 1 to 4, from the site's peak rate** | 18.3 (5.0) | | 23.5 (3.6) |
| That, and 5 concurrent prefetches instead of 3 | | | 20.3 (4.2) |
| That factor, and **0.45 s while over 5 s behind** | | | 17.3 (4.3) |

So the factor gains about a quarter without relays and nothing with them, and the longer window about a quarter with relays. The last run also had
the changes to saves and pulls that were merged meanwhile, which do not touch downloads. The factor is the square of 1 Gbit/s over the peak rate.
Sites of 1 Gbit/s needed 10 to 30 s of load to measure over 100 MB/s, and had a higher factor until then. A rule that compares the link with the
other sites' would need no constant, but a hub would have to keep their rates.

### Wrong guesses

- **That hubs idle because all sites want the same uncached segment.** On these machines the hubs sent 390 to 410 MB/s of 425 without relays.
  The earlier 310 to 360 was on hubs that lost much of their time to steal. Cache fills ahead of demand were not built.
- **That the backlog shows which links are slow.** Its rate of arrival is so uneven that fast sites got the priority too, and slow ones lost it.
- **That a long window is free.** A slow site's acknowledgements queue behind it, and its saves took up to 5.7 s. So it applies only while the round would wait longer for downloads.
- **That the number of upload connections causes the late ranges.** With 3 and 16 instead of 8, the median save stayed at 1.3 s.

## Results

Seeds 801 to 852 were never tuned on, and no machine was replaced. The harness verified every delivery, and no run was void. `peak`, `uneven` and the hard cases shared one set of 46 machines,
whose hubs lost 7 to 42% of their busy time to steal. `steady`, `hospital` and `growth` each had their own. The code was `857259d`, and `9537ac5` for `growth`. Later changes affect only
mixed sizes, uncompressed uploads of at most 5 MiB, opens, and the release of a segment in a reference cycle. **The systems ran once each, not three times in turns,** and 0.2.0 ran up to 70 minutes before 0.3.0.

| Seconds, p50 / p99 | Seed | 0.3.0 | Its saves | 0.2.0 | Its saves | Peer | Bound |
|---|---|---|---|---|---|---|---|
| `peak`, random, 12 relays | 801 | 1.83 / 17.7 | 1.41 / 5.2 | | | libtorrent 3.22 / 64.9 | 0.45 / 12.2 |
| | 802 | 1.84 / 22.8 | 1.41 / 4.2 | | | | |
| | 803 | 2.20 / 15.5 | 1.55 / 5.4 | | | | |
| | 804 | 1.48 / 8.2 | 1.29 / 5.6 | | | | |
| | 805 | 1.59 / 13.6 | 1.29 / 3.2 | | | | |
| | All 990 rounds | **1.78 / 16.9** | 1.38 / 4.9 | | | | 0.45 / 12.4 |
| `peak`, random, no relays | 801 | 16.9 / 57.0 | 1.64 / 7.1 | 44.5 / 103 | **1.15 / 4.0** | | 8.0 / 35.3 |
| `peak`, `crop_int16` | 801 | 0.59 / 2.03 | 0.44 / 1.2 | 17.2 / 55.1 | 1.09 / 3.1 | | 0.15 / 0.26 |
| `peak`, `crop_float32_normalized` | 801 | 1.25 / 4.32 | 1.13 / 4.3 | 43.9 / 95.5 | 1.10 / 4.3 | | 0.25 / 0.95 |
| `steady`, random | 831 | 1.32 / 2.65 | 1.32 / 2.65 | **0.97 / 2.29** | **0.95 / 2.29** | SeaweedFS 1.41 / 4.64 | 0.45 / 0.45 |
| `steady`, `crop_int16` | 831 | 0.42 / 0.88 | 0.42 / 0.88 | | | SeaweedFS 0.43 / 1.42 | 0.15 / 0.15 |
| `hospital`, `crop_int16` | 841 | 0.81 / 1.57 | 0.81 / 1.57 | 1.47 / 17.1 | 1.41 / 17.1 | | 0.15 / 0.34 |
| `growth`, `crop_int16` | 851 | 1.83 / 6.50 | 0.99 / 2.9 | | | | 0.15 / 0.17 |

**0.2.0 saves random bytes faster** in all three comparisons, and so wins `steady`. In `hospital`, only the sites' outgoing packets were lost, and 0.2.0's slowest site could not keep up.
The five runs have 990 rounds, ten fewer than a final p99 needs. `steady` ran for 90 s.

### Where the time goes

| The 990 rounds: seconds for a segment, p50 / p99 (limit) | Before any burst | Burst | Burst with a hub lost |
|---|---|---|---|
| Queued at its site | 0.19 / 0.69 | 0.29 / 1.5 | 0.25 / 1.6 |
| Saved | 1.1 / 3.3 (0.45 / 1.5) | 1.4 / 5.3 (0.45 / 2.0) | 1.6 / 5.2 (0.45 / 1.7) |
| From then until half of the sites have it | 1.3 / 3.4 (0.34 / 1.2) | 4.1 / 10 (0.73 / 3.3) | 5.3 / 11 (0.76 / 2.1) |
| Until 90% have it | 1.8 / 4.6 (0.78 / 4.1) | 11 / 24 (9.6 / 22) | 15 / 29 (12 / 25) |
| Until the last has it | 2.2 / 5.4 (0.78 / 4.1) | 14 / 27 (9.9 / 22) | 21 / 39 (12 / 26) |

| Until 90% have a segment, % of the time | Sending or receiving | Event loop | Disk | Waiting for a core | For a full hub link | Other waiting | MB/s out, in |
|---|---|---|---|---|---|---|---|
| A hub, burst | 83 | 45 | 4 | 1 | | 14 | 355, 96 |
| A hub, with one lost | 83 | 46 | 6 | 2 | | 13 | 360, 96 |
| A site, burst | 70 | 15 | 1 | 4 | 17 | 7 | 43, 75 |
| A site, with a hub lost | 71 | 16 | 1 | 4 | 18 | 6 | 47, 74 |

The limit is the fluid model with only the sites' links. The last site was mostly the 500 Mbit/s one in the largest region, whose hub is killed. In the tail, its link was 92 to 94% busy.

### What stands in the way

- **p99 with relays, 1.37 times the bound.** A backlog is the small difference between a burst and the link's rate, so the 6 to 8% of its link that this site leaves unused costs several seconds.
  It also starts each burst behind: a segment needs 1.3 s to reach half of the sites even before one.
- **p99 without relays, 1.6 times.** In the bursts, hubs sent 365 to 385 MB/s of 425, and they sent 1.24 bytes for each one that sites needed. The load exceeds their links for most of the run, so both losses accumulate.
  The slowest rounds are now at sites of both rates, all near 57 s.
- **The median, `steady` and the comparison with the peers are the save.** In traces, a save of 30 to 45 MB took 0.55 to 0.7 s at best. Slower ones mostly had one range that took 0.5 to 2 s, while the others took 0.15 to 0.3 s.
  A hub forwards only bytes in order, so that range delays the second copy too. The likely cause is a pooled connection's old rate estimate, which one stream, as in 0.2.0, would avoid.
  **That was not proven, and no run compared one stream with ranges in today's code.** Forwarding out of order, or one multiplexed connection for each hub, would be the next designs.
- **`crop_float32_normalized`** fills the hubs' links to 67 to 74% in bursts, and its slowest rounds are such saves.
- **`crop_int16` and `growth`.** No slow round waited for the network. They decode and read their segments, 230 to 283 of them in `growth`, [at 12 ms each at best](decoding-agents.md).
  Its two slowest rounds were at one site, which in the next run waited for a core half of the time. Its p99 is worse than the earlier run's 5.0 s, on other machines.
- **`hospital`** is the save too, with CUBIC, loss and default buffers: 0.1 s to queue, and 0.7 s for two hops on links that are 2 to 10% busy. It was not traced further.

### The limit, and the hard cases

[Performance](../docs/performance.md#overload-and-hard-cases) has the table: seeds 811 to 815 at `cdedc59`, 821 to 824 at `eecd97d`, and 852.

- **Random bytes** hold 5,000 an hour. The 500 Mbit/s links carry 5,600. At 8,000 their lag grows, while saves stay at 1.6 / 3.3 s and half of the sites at 3.5 / 6.5 s.
- **Crops** hold 30,000 an hour with 40 sites, where the last site has a segment after 0.6 / 1.7 s. The harness refused 72,000, because the machines' disks might not hold it. So that limit was not found.
- **200 sites** hold 15,000 an hour, and not 45,000. Hubs then sent 260 to 300 MB/s, with event loops 56 to 63% busy, and one grew to 1.0 GB. So did one at the peak with floats.
- **`synchronized` does not put saves first enough.** They took 14 / 22 s. The bound of 0.8 / 2.7 s ignores the hubs' links, which need about 5 s for two copies of 6 GB.
  Second copies get at most half of a hub's send window.
- **`mixed_sizes`** took 18 / 53 s, with a bound of 0.13 / 45. Tiny saves took 0.17 / 0.66 s, but tiny downloads waited 32 s, and five pulls ended with pending segments.
  [The fixes](mixed-sizes.md) were measured on one machine only.
- **`returning`:** the other sites' rounds took 1.3 / 4.6 s. The sites were away for 75 s; [a day's backlog](overload.md) was measured on one machine.
