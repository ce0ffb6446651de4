# The experiment is a set of demo scenarios

**Problem.** Show that sharing helps, on real nodes, without a second harness and without a comparison that sharing wins
by construction. Current figures are in docs/learning.md.

**Options**, compared by reasoning.

1. Rounds in lockstep. Repeatable, but a partition would only pause the run, so faults could never cost anything.
2. The demo's real-time scenario with another plan. Arrival order varies, and the promise checks apply to every run.

**Choice: 2.** Its price showed at once: at a load average of 130 with 1 s rounds, the faults condition ended at 2.15 to
2.24 voxels (three seeds), against 0.32 with 2 s rounds on reserved cores. A first five-seed run on the loaded machine
gave sharing 0.31, alone 7.82, pooled 0.35, unbalanced 0.75 and faults 0.31; the published run is the second one.

**Wrong guesses.**

- I expected first-in, first-out replay to lose the early tasks. It loses 0.65 voxels, probably because a bright ramp
  needs nearly the policy of a bright peak. I kept the task order, because choosing it after the result would tune the
  experiment.
- "Halves the error" is met 25-fold only because a lone site is tested on tasks that it never saw. The own-task column
  shows no gain (0.27 against 0.24), and the docs say so.

**A false P3 failure.** In the first five-seed run, three hubs "stopped listing a segment that was not pruned". Its ID was
that of the run's first segment, which the operator prunes and which is also a cap's first victim. The recorder skipped
the catalog's prunes of any ID that the operator had pruned, so an earlier prune by a cap was invisible to the check. It
now records every prune, and the check uses the earliest.

**Slow rounds after a hub restart.** On a machine shared with other load, the 40-site demo's turnaround rose to 5 to 20 s
after the prune and the restart. With 8 reserved cores it does not (kill at 82 s, prune at 116 s, restart at 151 s):

| Rounds ending after (s) | 0 | 29 | 58 | 87 | 116 | 145 | 174 | 203 |
|---|---|---|---|---|---|---|---|---|
| Median (s) | 0.23 | 0.27 | 0.25 | 0.20 | 0.20 | 0.19 | 0.21 | 0.22 |
| Maximum (s) | 0.46 | 0.53 | 0.68 | 0.64 | 0.70 | 0.65 | 0.82 | 0.87 |

This is one run, of later code. CPU starvation is the likely cause: the schedule is fixed, so lateness accumulates.

## Method of the five conditions

Every run starts its own 4 hubs and 4 site nodes as processes, with one learner at each site. Sites 1 and 3 are fast: they
run 32 rounds, on `bright-peak` and from the midpoint on `bright-ramp`. Sites 2 and 4 run 8 rounds, on the dark tasks. A round
publishes 50 episodes, about 200 kB. Every learner has 2 MB of replay and takes 6,400 gradient steps of 64 rows. It is
tested on all four tasks at its own site; the pooled learner is tested at every site.

The faults condition kills and restarts two hubs in turn, and partitions the fast sites and their hubs from the slow ones
for 16 s, across the change of tasks. In each run, caps and one operator's prune removed 61 of the 80 segments, and 207 to
217 of the 240 possible deliveries took place. Hubs that reach their cap during the partition refuse uploads, which then
wait in the sites' outboxes. The slowest round took 16 s. P5 is checked only in runs that prune.

## Repeated for 0.3.0

`replayhub experiment --jobs 1` ran at 083aeb3 on one core, which one run keeps about 60% busy, of a machine with other load. The manual has that table. Paired by seed,
sharing had 0.04 times the error of sites alone, and differed from pooled data by -0.09 ± 0.18 voxels. The counts of the faults condition above are those of the earlier run,
before release 0.1.0, on 32 cores:

| Condition | Experience and replay | All tasks | Own tasks | Worst task | Forgetting |
|---|---|---|---|---|---|
| sharing | All sites, balanced by task and site | 0.31 ± 0.10 | 0.27 ± 0.11 | 0.55 ± 0.21 | 0.11 ± 0.14 |
| alone | Own site only, balanced by task | 7.82 ± 0.15 | 0.24 ± 0.05 | 15.79 ± 0.41 | 0.02 ± 0.07 |
| pooled | One learner with every site's tasks and volumes from the start | 0.35 ± 0.14 | 0.33 ± 0.11 | 0.66 ± 0.31 | 0.10 ± 0.12 |
| unbalanced | All sites, first-in, first-out | 0.58 ± 0.09 | 0.60 ± 0.12 | 1.00 ± 0.17 | 0.65 ± 0.23 |
| faults | As sharing, with hub restarts, a partition and storage caps | 0.32 ± 0.10 | 0.27 ± 0.08 | 0.55 ± 0.22 | 0.11 ± 0.07 |

Only unbalanced replay changed: its seeds now ended at 0.71, 3.76, 3.86, 2.52 and 1.33 voxels. The cause is not isolated, because the code and the
machine both differ. A first attempt shared its core with tests, and was stopped after seed 0: unbalanced ended at 2.53 there, and faults at 2.09.

## At 40 sites and 150 agents

One run each, with 6 hubs. All promise checks passed.

| Command | Segments | Deliveries | Final error | Round turnaround |
|---|---|---|---|---|
| `replayhub experiment --condition sharing --seeds 1 --hubs 6 --sites 40 --agents 150 --round-interval 12s` | 3,000 | 447,000 | 0.29; worst task 0.48 | median 175 ms, p99 698 ms, max 1,256 ms |
| `replayhub demo --sites 40 --agents 150 --duration 232s` (a hub is killed and restarted) | 750 | 111,749 | 0.3 to 0.7 by task | median 221 ms, max 865 ms |

## Sampling from a long history

`python -m benchmarks.sampling` measures the index behind `Reader.sample_segments`, without HTTP or payloads, on 2 million
segments of 24 tasks and 40 sites.

| Operation | Cost |
|---|---|
| Building the index, which a site does once, in the background | 6.7 s, in steps of at most 9 ms |
| Memory, with SQLite's page cache | 19 MB |
| A sample of 16 segments | median 1.2 ms, max 1.8 ms |
| A sample of 4,096 segments | median 44 ms, max 76 ms |

## Hardware

All figures come from one 32-core AMD EPYC virtual machine, over loopback. The runs were concurrent, on separate cores: 6
for the five-seed experiment (with `--jobs 5`), 18 for the 40-site experiment, and 8 for the demo and then the index.
