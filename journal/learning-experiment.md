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
