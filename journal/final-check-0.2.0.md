# The final check of 0.2.0

Model testers who wrote none of the fixes ran the first three parts, and a model developer the rest. `a6a679d` is the last
commit that changes `src/`. Unless a line says otherwise, all nodes ran on one machine with 8 cores, at load averages of
23 to 93.

## Clients' requests under faults

Each node had its own ext4 image, and traffic was uneven by site, task and agent. A checker compared the recorded
requests with the promises. It detected a planted loss, repeat and resurrection.

| Run at `a6a679d` | Segments | Deliveries | Faults | Violations |
|---|---|---|---|---|
| 4 hubs with caps: add, drain, dead removal, one-way cut, restore, reissues | 462 | 2,987 | 16 | 0 |
| 3 hubs, 14 segments of 40 MB: disk errors, power losses, partitions | 215 | 1,423 | 23 | 0 |
| 3 hubs: rollbacks, catalog damage, flapping links | 315 | 1,923 | 18 | 2 |
| 2 hubs: kills, a wiped hub, damaged caches | 3,259 | 17,589 | 29 | 0 |

No run lost a saved segment, repeated one as unseen or delivered damaged bytes. The two violations are the harness's: an
agent read its kit from a file system that a fault had shut down. The third run did not reach its dead removal.

The same runs at `f340f03` (4,195 segments, 87 faults) showed [NF1](bugs/nf1-listing-after-relayed-410.md). Reading their
histories showed [NF2](bugs/nf2-reopened-agent-flush.md). Both repeat on real processes at `a6a679d`.

The checker tolerates the known issue HO2, which occurred at both commits. It also accepts any `NotFoundError`, and any
unlisted publication, around a site's wipe or rollback. That is broader than the promises, and hid NF2.

## Upgrades and installation

One node at a time was upgraded to `a6a679d` under load, with queued segments, prunes, caps and checkpoints. There was no
violation from `9010845` (485 publications) or from `91a5c58` (571). That checker was not tested against a planted bug.

The demo passed in a fresh clone, from a wheel and from a Git URL.

## Earlier testers' scripts

86 of 89 pass at `a6a679d`, and 87 of their controls.

- K6 fails, and is a known issue.
- HI1's script and control wait for a hub that EH6 keeps from becoming ready. The script passes with a fixed wait.
- RT1's removal is refused without `--abandon-last-copies`, and the script passes with it.
- K27's control waits for a receipt whose segment the cap has already pruned.

## The three failures at scale

| Scenario | Commit | Result |
|---|---|---|
| `partition`, 2 million segments | `9b15b88` | Split 3/3 healed in 7 s, and every hub's lookups were right. No run reached the result of split 5/1. |
| The same, at a load average of about 70 | `a6a679d` | An upload during the split was refused, because its hub reached no peer. The benchmark does not retry. |
| `cap-lag`, 2 million segments | `ed37e2c` | The hubs pruned to the limit, and not below it. This scenario has no lagging hub. |
| `storm`, 150 agents, 20,000 segments | `9b15b88` | It passed. With 2 million, 40 sites did not become ready in 120 s on this machine. |

[Capacity](../docs/capacity.md) has the figures of `partition` and `storm` on an idle machine.
