# An independent check of majority starts

[Majority starts](quorum.md) then ran beside the rollback check and the cursor merge of 0.2.0, and the model did not cover that mixture.
A reviewer who wrote none of the code checked it against P3 and P5. The machine was saturated, so there are no timings.

## Findings

All three came from reading the code, and were then scripted in the simulator. No random run found one.

| Finding | Effect | State |
|---|---|---|
| A site with the answers of all hubs but one ignored its seal, even one that proved a rollback. | A segment was delivered twice as unseen with all hubs up, but not with two down. The design had rejected trust in the hubs' states for this reason. | Fixed: such a seal begins a recovery. X1 now needs a reboot. |
| A recovery from all hubs but one took its count from the reports, and ignored the epochs. | The skipped hub could hold the only report of an epoch. Its return began a second recovery, which undid a later load, so the agent skipped a segment. | Fixed: the count begins above the latest epoch. |
| A site that stops between proposing an epoch and storing it takes that epoch for another disk's. | A needless presumption. Nothing is repeated as unseen or skipped. | Open: SE1. |

Storing the epoch before its proposal would fix SE1, but two copies of one disk could then both claim that number, and one's seal
would prove it after the other's hand-overs. The epoch must name its process, which needs the model first.

The simulator's `replace_disk` and the process tests' `restore_snapshot` now clear the seal by default. Otherwise the seal
would reveal each rollback, and the tests of the hubs' evidence would pass without it. Seals are now named by the site's directory,
because tests that install one fixture in parallel shared a seal, and would have made each other recover.

## Simulator

No seed failed. That is far fewer than the 2,000 seeds with a minority down that the design asks for.

| Code and oracle | Mode | Seeds | Unproven starts |
|---|---|---|---|
| Before this check | Ordinary | 5000 to 5029 | 0 |
| | `--relays` | 6000 to 6029 | 0 |
| | `--minority-down` | 5000 to 5029, 7000 to 7029 | 48 |
| | Both options | 8000 to 8019 | 26 |
| After it | `--minority-down` | 9000 to 9023 | 14 |
| | `test_simulation.py` | Its 216 | Not counted |

## Real processes

Each run creates a network with one site under 0.2.0, publishes, pulls and checkpoints, and then stops or kills all nodes. It starts
them under 0.3.0, in some runs with one or two hubs 20 s late, and loads the checkpoint. Then some hubs stay down; if two, they first
save segments that no other hub knows. Each of 8 or 10 random steps may checkpoint, commit, fence the learner, load one of the last three
checkpoints or confirm a prune. It ends with a fault: a kill, a lost seal, a wipe, a restored copy or a snapshot of the site, or a loss of one hub's data.
The next start is killed up to twice. The run checks for repeats, skips, pruned segments and served fenced processes.

| Hubs | 2 | 3 | 3 | 4 | 5 | 6 | 6 |
|---|---|---|---|---|---|---|---|
| Down | 0 | 0 | 1 | 1 | 2 | 1 | 2 |
| Completed runs | 2 | 1 | 2 | 2 | 1 | 1 | 2 |

There was no violation, and no upgrade raised a `redelivered` flag. One more run ended when it rebuilt a hub with two of five down,
which waits as documented. The runs wait for a report after a load, and 3 s before a snapshot, so they avoid the documented windows.
The later runs had the two fixes.
The same faults were not run under 0.2.0, so "no worse with 2 or 3 hubs" rests on these runs never stalling.

**Bulk loads.** Four hubs with one down had 60,000 segments, of which 10,000 were pruned. A rebuilt site, and then a rebuilt hub, was
killed three times during its load, with 500 more prunes after each kill. Each one's first listing was exact, and the hub's audit found no fault.

## Loosened checks

| Check | It exempted more than the documents allow | Now |
|---|---|---|
| `check_listings_grow` | A segment that the node had listed again since its loss | That is a violation. It still trusts the listing's `absent_hubs`. |
| Oracle: a presuming site's listing | Any shrinking and any forgotten prune, even without a loss of data | Only records that it lost, that no majority had at its start, and that it has not listed since |
| Oracle: a repeat under a second add | Any add that the site lacked, even one that it never had | Only an add that it has shown and lost |
| Oracle: reopened sessions | Every session after a site's first unproven start, which needed no cause | Only sessions from before such a start, which needs a lost seal, a lost disk or SE1 |
| `test_report_copies` | No: it expects exactly the result of Q2. | Unchanged |
| `test_wiped_added_hub_is_no_witness_for_a_site` | No: a witness would end the start without a presumption. | Unchanged |
