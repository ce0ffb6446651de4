# A check of tickets and complete hubs on real processes

A review of [tickets](tickets.md), [complete hubs](hub-starts.md) and the [delegated add](save-latency.md). All runs shared three
saturated cores. None lost a segment, delivered one twice as unseen, or showed a pruned one again.

## Findings

| Finding | Found by | Outcome |
|---|---|---|
| With two of six hubs down, two hubs that had lost data in turn restarted together. Neither listed, and no site could start, until an absent hub returned. | The checker | Fixed. |
| Each restart of `replayhub up` marked the backlog as `redelivered`: the hubs stopped with the sites, so they got no seal, and the local one was deleted. | Reading | Fixed: sites stop first. |
| A waiting pull raised `NotFoundError` if the site made two unproven starts in a row. | Reading | Fixed: the client reopens again. |
| A process whose open was never answered fences its successor after the site's restart or rebuild. | Random faults; the rebuild by reading | [Fixed](pending-opens.md), except after some disk losses (HA6). |
| After a lost open, a load by the replaced process fences its successor. | Reading | Open (SI5). |
| A close with `auto_commit` before the site's start commits nothing, so a successor gets that process's publications. | Reading | Open (HI3). To wait would fail publishers at an offline site. |
| A site that reboots, and restarts again before it has read a majority, loses its seal. | Random faults | Documented. Only the previous process's seal counts (`seal_process`). |

**The first was a gap between model and product.** In the model, a known loss ends with the hub's read. The product derived it from
`is_recovering`, which lasts until the hub is complete, so each restart revived the loss. The disk now stores that the read has happened.
A later known loss clears that, and an unknown one is discounted as for any starting hub.

## The black-box checker

[The checker](black-box-check.md) ran with 4 sites, 2 relays, half of the segments compressible and, except with caps, 4% of them 40 MB.
With hubs down, it changes no members, accepts a `recovering` node that awaits only those hubs, and counts replicas on disk, because
`hub wait` must fail. Its other checks are unchanged. It detected 14 of 14 corruptions of the first history.

| Hubs | Seed | Events | Segments | Faults | Losses of a node's data | Violations |
|---|---|---|---|---|---|---|
| 4, all faults | 3 | 12,951 | 598 | 34 | 7 | None |
| 2 of 6 down throughout | 1 | 13,988 | 631 | 28 | 5 | None |
| The same, and rollbacks during other faults | 2 | 13,830 | 653 | 27 | 11 | None |
| The same as seed 1, after the fix, with more hub losses | 6 | 19,593 | 926 | 39 | 10 | None |
| 2 of 6 down from 15 s of load until a last epoch | 4 | 23,881 | 994 | 19 | 5 | The first finding |
| The same after the fix; a seed does not repeat a run | 4 | 20,031 | 1,041 | 27 | 5 | None |
| The same, with more hub losses | 7 | 22,367 | 1,086 | 27 | 7 | None |
| 2 of 6 down throughout, caps of 4 MB | 5 | 20,172 | 519 | 12 | 3 | Saving stopped |

The last is the documented limit of R10: caps leave space for the loss of one hub, so four hubs fill up before the first cap prune.

## Other attempts

| Attempt | Result |
|---|---|
| Two agents and their replaced processes open, load, pull, publish, commit and reject, around 114 kills, reboots, power losses, rollbacks and rebuilds of their site. Seven runs with 2, 3, 4 and 6 hubs, with hubs down, and three with partitions. | 1,809 deliveries. None was skipped, learned twice or rejected before. |
| 28 saves at 3 and 4 hubs, of which a holder, or both, is killed, paused or wiped within 10 ms of the second file, or wiped just after "saved" | All were saved, listed and delivered once. |
| 224 saves that race the prune of their ID at any hub; the prune won 140 | None stayed listed, and no file remained. |
| Upgrades of 0.2.0 by the changelog's steps, with caps, commits, checkpoints, rejections and queued segments: 3 hubs; 6 with one down; 2. The last two had a rebuilt hub and site, and a site that was killed just after its upgrade. | Only uncommitted deliveries were `redelivered`. Cap prunes continued. |
| `numpy_loop.py` of 0.2.0, from its checkpoint of that release, and its `curl.sh` | Both ran unchanged. |

## Simulator seeds with a minority down

At `857259d`, before the oracle's correction below, **1,600 seeds passed and none failed**: 40,000 to 41,499 and 42,000 to 42,099, with
`python -m tests.simulation --minority-down`. Two of six hubs stay down throughout the faults, and return for the last checks. The runs had 5,335 rollbacks,
1,980 restored and 2,253 wiped disks, 80,213 saves, and 5,431 complete reads after a confirmed prune. The aim was 2,000 seeds, but each took about 10 CPU seconds.

## Seed 32015

It passes with `--minority-down`. Without it, the oracle demanded more than is promised. Of three hubs, `hub-1` was leaving, and every node had
installed the voters `hub-0` and `hub-2`. Four segments were pruned on `hub-0` and `hub-1` only, and none was confirmed. The site lost its catalog,
started from `hub-2` (Q3), and listed them. That is UP1, because [the majority is of the voters](../docs/guarantees.md#majorities).

The oracle now also needs a majority of the installed voters, and of each later proposal, before it takes a record as permanent. Without a change of
members, that is the same condition as before. Its check of confirmed prunes is unchanged. `tests/simulation/test_leaving_voters.py` has both sides:

| A rebuilt site reaches only | The prune is on | Result |
|---|---|---|
| A voter without the prune | The other voter and the leaving hub | The site starts, and the confirmation fails. The earlier oracle reported P5. |
| The leaving hub, without the prune | Both voters | The site waits. The mutant `Q3-voters` starts, and the oracle reports P5. |

The oracle is still lenient in one case: it counts a drained hub until that is destroyed. An unconfirmed prune on two of the three remaining hubs is then not permanent.

## A review of Q10

The [pending opens](pending-opens.md) of `c9c36b0` made no check less strict:

| Change | Why it is as strict |
|---|---|
| The oracle reads `has_seal` instead of any bytes in shared memory. | The file now always has a period. Without this change, the oracle would demand a proof from a site that never sealed. |
| Three expected failures moved to `tests/safety`. | Their bodies are unchanged. |
| A fencing test and a helper function lost a call of the successor. | The open alone must now fence. |
| The model exempts `unordered_ids` from fencing. | They are only pending opens, which it did not have before. |

**The return to a former host (HA6) is worse than in 0.2.0**, which fences the stale open R and serves its successor T. The changelog did not
say so, and the known issue did not say that R needs no call. Both do now. In the simulator with three hubs, T committed two segments, pulled two more,
and did one of these before the site returned. T was fenced in all 16 cases.

| T's last call | R then gets | A new process with T's checkpoint gets |
|---|---|---|
| A confirmed commit, rewind or rejection | What that cursor lacks | Exactly what T had not learned |
| An unconfirmed commit | The two segments again | Exactly what T had not learned |
| An unconfirmed rejection | The rejected segment too (DC7) | Exactly what T had not learned |
| An unconfirmed rewind | Not the two committed segments, which it skips | Exactly what T had not learned |
| A saved publication, with the site online or cut off afterwards | That segment too, which T had not committed | Exactly what T had not learned |

No saved segment was lost, and every delivery was `redelivered`. The unconfirmed rows are the documented windows, but T can no longer end them
by its next call, as it does in 0.2.0. Only a checkpoint does.

On the final source (`16220f7`), seeds 50000 to 51199 passed with `--minority-down`.
