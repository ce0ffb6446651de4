# Majority starts

## The problem

In 0.2.0 a record takes effect on any two hubs. So only *all* other hubs can tell a starting hub that it lost none, and only
all but one can tell a site. Each added hub lowered availability: with one of six hubs down, a restarted hub listed nothing
(EH6), and with two down, a restarted site saved nothing. The design below needs a majority only to start a node and to
report a change as confirmed.

## State

All of it is built. The rollback check and the cursor merge of 0.2.0 are deleted.

| Rules | Code | Notes |
|---|---|---|
| Q1, with forwarding | `hub/quorum/quorum_sync.py` | It asks the nearest majority and one spare hub first. The simulator's oracle checks that no complete read misses a confirmed prune. |
| Q8, voter changes | `hub/quorum/voter_changes.py` | Modelled, then built. |
| Q2 | `client/confirmation.py` | Prunes, imports, schemas, site access, reissues, member changes and discards need a confirmation. Site additions, rejections, agent removals and token replacements only say whether they have one. |
| Q3 for hubs, and Q9 | `hub/catalog/catch_up.py`, `hub/retention/paxos.py` | A rebuilt hub lists, saves, syncs, serves, prunes by ID and votes on cap prunes after its read. Its copies count for evictions only once every member has answered. See [Hub starts](hub-starts.md). |
| Q3 to Q7 for sites | `site/recovery/`, `site/reports/` | See [Tickets](tickets.md). |

A hub is *complete* once it has caught up with every member since its start (R11). Drains, recalls by selector, dead-hub removals and
the end of a presumption rely on that. A complete hub also lists without a read, because a catch-up works over one-way links, where a
hub that nobody can dial answers no sync.

## Sites

Majority starts first ran beside the check of 0.2.0, because users needed the starts and tickets changed most tests of sessions.
The model did not cover that mixture, and [a review](check-majority-starts.md) found two bugs where the two met. Now only the
modelled start remains: [Tickets](tickets.md) has that change.

What was wrong at first:

- **A proven start took no epoch.** With a seal only in shared memory, 350 model seeds for each of 2 to 6 hubs agreed. But a reboot
  then flagged everything, and a seal at the hubs can be replayed unless its use leaves an epoch. So every such start takes one.
- **Sites do not know the first voters**, which are only in the hubs' `node.json`. No read completed until the answers carried them.
- **`hub remove --abandon-last-copies` exited with 1** for the first of two dead hubs of four, which broke the runbook's procedure.

## Fault model

- Any crashes, pauses and partitions. No clones or memory snapshots. A hub that was removed as dead stays stopped.
- A site's disk may be emptied or rolled back at any time.
- Hubs lose data one at a time. For confirmed records, a loss ends with the hub's start, and *known* losses (an empty disk, an
  invalid `marker`) may overlap. Otherwise it ends once the hub is complete.

## Rules

- **Q1 Quorum sync.** A majority stores a batch; then the *same processes* return their records and reports. The read is *complete*
  if ⌈N/2⌉ answers remain after discounting all hubs with a known loss or, without those, one starting hub.
- **Q2 Effect.** Records take effect on two hubs. Prunes, settings and discards exit with 0 only once confirmed, and otherwise
  print "in effect, not confirmed". Rejections, agent removals and agent token replacements succeed, and say whether they are confirmed.
- **Q3 Start.** Every start needs a complete read.
  - Until then, a hub lists nothing. Without a known loss, it saves, syncs, serves and prunes by ID after one peer's sync.
    It is *complete* once it has also caught up with every other hub since its start.
  - A site then confirms an epoch above all it knows. Until then it only queues publications; opens stay pending, and a discard
    only holds its file.
  - With 2 or 3 hubs, a site also starts on all hubs but one. Starting hubs count only if neither they nor the site have a known loss.
- **Q4 Report.** Opens, loads, commits, rejections, removals and discards are local. Every write of a started site advances its
  version, (epoch, counter). It confirms its report in the background, and hubs keep the highest. A start adopts the highest of
  disk and read. Nothing is merged.
- **Q5 Tickets.** An open, load or removal has its version as a ticket. Lower tickets are fenced. After a start, a process with an
  equal or higher ticket becomes the owner and restores its cursor. Cursors keep dots that the catalog lacks.
- **Q6 Presumption.** After an unproven start, every delivery is `redelivered`, and listings are marked incomplete, until the site
  has caught up with N−1 complete hubs. Everything then listed counts as handed. Restarts keep this state.
- **Q7 Seal.** A start is *proven* if its read is complete, shows no new epoch of a process that the disk lacks, and the disk's version
  equals a seal of its previous process. A site writes its seal to tmpfs before each response, and to the hubs when it stops cleanly. Its first start ever is proven.
- **Q8 Voters.** A sync needs a complete read of the voter set that was installed when it began, and of each later proposal that it
  finds. Or it needs all members. Any hub proposes a set, runs two syncs, and installs it, which ends all earlier sets.

Round 2 proves an instant at which a majority held the batch. Every complete read intersects it in a hub without a loss, so
confirmed data is permanent. Epochs are confirmed before their use, so the highest report includes every confirmed operation. A
proven disk has every hand-over; otherwise each earlier delivery has an add on two hubs, of which N−1 complete hubs include one.

## The model

`tests/quorum_model` checks Q1 exhaustively within bounds, and samples Q1 to Q8. `rules.py` and `voters.py` list each rule that can be
removed, the cheaper designs that deliver a segment twice as unseen, and the residual windows. `python -m tests.quorum_model VARIANT`
prints a sampled counterexample. Do not simplify a rule without running it.

Q8 is a separate model with hubs only, and with one loss at a time. Seeds 0 to 19,999, with 29,052 voter changes, have no violation.

## Voter changes: the options

| Option | Result |
|---|---|
| A majority of the members that a hub knows | Members change on two hubs, and a removal hands records to only two, so a majority of the rest can lack a confirmed one. The model has a counterexample. |
| One change at a time through a Paxos register, as first planned | Not built or modelled. The cap register forgets votes in a rollback (EH7), and several concurrent member changes would queue behind it. |
| Voters change only when all members answer | Not built. With one hub down for good, every addition would leave the voters outdated. |
| **Joint quorums over all open proposals, without consensus** | Chosen. It needs one setting type and Q1 itself. Of two concurrent proposers, at least one reads the other's proposal. |

"All members" serves three purposes with one rule. It is the quorum of 0.2.0, so an upgraded network needs no other migration: its
first proposal reads everything and confirms it. It replaces a majority that the operator has removed. And it lets 2 or 3 hubs start.
The product accepts it with at most one known loss, so that several damaged catalogs still wait for their salvage.

What the model changed:

- **A confirmation needs a complete read, not a bare majority**. A rolled-back voter has forgotten a proposal, so a writer
  confirms on old voters that nobody reads any more. That made three hubs worse than in 0.2.0: with one down and
  another restarted, a prune was not confirmed, which two existing tests showed. So any two of three voters confirm, and a
  transfer needs all three instead.
- **The first design had a bug**. A rolled-back hub received removals before an addition, believed itself the only member,
  and completed a read alone. "All members" now includes the successors that each removal names.
- **A sync keeps the voters with which it began.** Otherwise it can count answers that precede the transfer.

The first sampler found counterexamples for only one of six removed rules in 1,000 seeds, so its "no violation" meant little. It
copied all records with each message, and asked many peers. With minimal quorums, small voter sets, and gossip of one kind of
record at a time, it found the bug, and counterexamples for four of the eight rules; `test_model.py` scripts the other four. So
Q8 rests on a sampler that is known to miss such orders, and on the argument in `voter_changes.py`. An exhaustive search would be better.

Outside the model: `node.json` keeps voter sets, so a rebuilt hub can know a proposal that is in none of its records. A hub that
finishes another's proposal therefore publishes it again.

## Measurements

Single runs of real processes on loopback, on three saturated cores, so the times are upper bounds.

| Six hubs: seconds until the hub lists every segment | 0.2.0 | Now |
|---|---|---|
| Restart, one hub down | Over 60 | 2.8 |
| Restart, two hubs down | Not run | 2.5 |
| Rebuild, two hubs down | Over 60 | 2.6 |

A site with two of six hubs down saved and delivered 1.6 s after its restart, and 3.5 s after its rebuild (four saturated cores, single
runs). With 11 of 24 hubs down, all other hubs and four sites were restarted in turn, and every site saved.

A confirmation at three hubs took 45 ms at the median of 20, and 23 ms with one down. That was while a sync asked every reachable hub twice,
and waited up to 3 s for a paused one. [Hub starts](hub-starts.md#measurements) has the later figures.

Simulator seeds 40 to 139 pass, with 89 confirmations, 56 refused ones, and 200 complete reads that were checked against an earlier
confirmation. `--minority-down` keeps two of six hubs down while the others crash, are wiped and are rolled back unseen.
Its seeds 0 to 59 pass, with 55 unproven starts, as do seeds 0 to 199 of the ordinary mode. One early seed learned a segment twice
under a second add, which is the model's `window_duplicate`; `may_repeat_segment` in the oracle exempts only that.

`check_listings_grow` in `tests/faults/checker.py` exempts a segment only if the node has lost data since it listed it, the listing
names `absent_hubs`, and no other hub had listed the segment before that loss. [A later check](check-majority-starts.md) narrowed both exemptions.
