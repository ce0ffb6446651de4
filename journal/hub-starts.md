# A hub's start without a rollback check

This is the hubs' half of [majority starts](quorum.md).

## The problem

1. To find its own rollback, each hub stored its disk's state at every peer, and the peers gossiped those states. With 24 hubs, that
   was half of all requests ([mesh cost](mesh-cost.md)).
2. A quorum sync asked every hub twice, and waited 3 s for one that had just fallen silent.
3. A hub voted on cap prunes only if at most one voter had not answered its check. With two of six hubs down and a third restarted,
   no cap prune had a majority.

## Complete hubs

A hub need not know whether it was rolled back. Each record that it acknowledged is on a second hub, so it has them all once it has caught
up with every member. That is *complete*, and drains, removals, recalls, cap limits and sites' presumptions now ask for it
(`hub/catalog/catch_up.py`). The census, which runs after every start, finds the replicas that vanished with their rows.

| How a hub catches up with a member that it cannot dial | Result |
|---|---|
| It does not | Chains, rings and hubs that only dial out would never finish a drain. |
| A forwarded `JoinQuorum` | It follows dialled links only. With a hub down for good, every restarted hub would repeat it for ever. |
| A gossip request of its own, as before | The same repetition between all pairs: 10,649 requests in 25 s for one restart of 24 hubs. |
| **An inquiry inside `HubState`** | Chosen. No request, and about 20 bytes in each sync for each incomplete hub. A hop takes up to one poll. |

Only the last was built. An inquiry is rebuilt from the peers' latest states, with a hop count, so it needs no timer and no deletion.

**What remains of the detection.** A hub that notices its rollback still recovers: its partners then check their replicas at once, and its
configured cap counts as outdated. So the first syncs of two processes carry the last version that each saw of the other
(`hub/catalog/witnesses.py`). A peer writes that version once for each process, and with each merge of its records. Before, it wrote it
each second. So a rollback within one process, during which the hub only received records, goes unnoticed if every peer has restarted too.

The checks of `marker`, of the owner and of a second process under one name are unchanged.

## Cap votes (Q9)

| Option | Result |
|---|---|
| Vote after the read, without restoring votes | Two values are chosen with three hubs (`adopt_values`, `adopt_promises`). |
| The read also adopts the highest vote | Still two values. A proposer counts the vote of a process that has ended, after that hub's read has missed it (`prepare_round`, `accept_round`). |
| Discount one incomplete hub in each quorum | By reasoning only. It is safe for even numbers, but only for one loss until the absent hubs return. |
| **Adopt votes, and end each phase with a second round at the same processes** | Chosen. Votes are then confirmed data (Q1). A prune takes four round trips instead of two. |

`tests/quorum_model/votes.py` searches two ballots exhaustively. The design has no violation with 3 hubs and 3 restarts (666,174 states),
4 hubs and 1 restart (186,951) or 5 hubs and 1 restart (4,260,785). Without any one of its five rules, it has one with 3 hubs and 1 restart.
It omits changes of members, and the two cases in which a hub votes without a read:

- **It is complete.** One-way links can prevent a read. It then has the prunes of its lost votes, as after a recovery in 0.2.0, and misses only
  a prune that a proposer has yet to append.
- **One of two or three voters is silent.** So EH7 stays open: a read of three hubs needs all, and one dead hub and a restart would stop saving.

A rebuilt hub now votes and proposes too. The limit still assumes the loss of only the largest hub, and no outage lowers it (R10). So with
two of six equal hubs down, the other four can fill up, and then refuse uploads.

## Syncs

`QuorumCaller` asks the nearest majority and one spare hub. It asks the others, and has requests forwarded, after a round trip and 0.25 s, or
once the answers prove insufficient. It returns with the quorum. A change of voters still awaits all hubs.

## Measurements

Virtual time, 8 sites, seed 0, round trips of 88 ms on average. "Before" is the commit before the catch-up.

| `python -m benchmarks.scale.simulated_mesh`, requests a second at 4 saves a second | 6 hubs | 24 hubs |
|---|---|---|
| Before | 280 | 1,846 |
| With the catch-up, while two peers still got the sites' states | 242 | 891 |
| With the sites' majority starts, and unrelated changes | 231 | 821 |

| `python -m benchmarks.scale.simulated_starts`, before and now | 6 hubs | 24 hubs |
|---|---|---|
| `JoinQuorum` requests of a confirmation | 10, 7 | 46, 25 |
| A confirmation just after a hub falls silent | 3.20, 0.35 s | 3.24, 0.38 s |
| A restart, until the hub lists | 0.39, 0.15 s | 0.42, 0.15 s |
| Requests other than syncs, pings and reports in the 25 s after a restart beside a silent hub | 530, 71 | 11,170, 409 |

A start still costs two small requests in each direction for each peer, which list the sites' epochs and reports.

Simulator seeds 1000 to 1199 pass. So do 1000 to 1119 of `--minority-down`, one of them only after the correction below. With real processes on saturated cores, and
2 or 11 of 24 hubs down, all other hubs and four sites were restarted in turn, and every site saved.

## Replaced tests

| Test | Replacement |
|---|---|
| `test_peers_store_the_progress_of_a_hub_and_then_become_idle` | It checked the stored states, which revealed a rollback within one process. `test_hub_that_misses_its_rollback_regains_its_records_and_replicas` checks the outcome without any detection, and `test_restarted_peers_reveal_a_rollback_to_an_earlier_process` what is still stored. |
| `test_rolled_back_hub_awaits_an_added_hub_that_only_a_third_hub_has_seen` | The same scenario. It asserts the awaited hub of the catch-up, instead of the check's error. |
| `test_assume_no_rollback_waives_only_the_answer_of_the_dead_hub`, and one of `test_monitoring.py` | The same assertions, with the new names and wording. |
| `test_hub_on_a_snapshot_neither_vouches_nor_lists_before_it_has_recovered` | It first waits for the links in both directions, because the witness now dials. |

The simulated agent stopped a pull at a handed segment that had become unreachable, where the client skips it. So seed 1018 of
`--minority-down` starved that agent, and the agent now skips too.
