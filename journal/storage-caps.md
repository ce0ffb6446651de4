# Storage caps: one limit, consent, and a majority

## The problem

In release 9010845 each hub pruned its own home segments, network-wide, from one stored counter. Reported from outside:

- One flipped bit in that counter pruned 40 of 60 segments.
- A raised cap raised the hub's placement weight, and so the headroom that its peers reserved: 161 of 427 were pruned.
- Six hubs each checked a lower cap against the others' old caps. All passed, and 200 segments became 169.
- One capped hub pruned 325 of 1,200 segments while the other two had room.
- Fairness was between (task, site) pairs, so 400 task names took 400 shares.

## Options

| Option | Result |
|---|---|
| Keep limits for each hub, and add a confirmation | Rejected on paper. Home shares depend on weights, so a raise can still lower what is retained. |
| One limit: what fits without the largest hub | The first guess, and wrong. Caps of 100 and 100 retain 90, and a third hub of 10 lowers that to 9. |
| The same, but at least what the two largest hold | Chosen. It never falls when capacity grows, and equals the old limit for equal caps. |

The cost: with very unequal caps, the loss of a large hub can leave segments with one copy until it is replaced, as in
a network of two hubs. [The alternative loses more](bugs/k6-unequal-caps-single-copies.md).

## Consent

| Design | Result |
|---|---|
| 0.1.0: the changing hub checks its own view, and refuses | Concurrent changes all passed. |
| One consented cap for each hub, from which the limit is computed | Failed in five ways, each an inference from a partial view. A missing record, an empty catalog, a "raise" from 0 and half-merged catalogs all counted as consent, and a dead hub was counted beside its replacement. |
| Lower the limit automatically to the present size of the segments | Rejected on paper. Each prune would lower it again. |
| One number under one key, where the latest wins | Rejected on paper. A consent that a partition delays would overwrite a later raise. |
| One number, in records that name the records they replace | Chosen. Of concurrent records the highest applies, so a partial view can only keep more. |

A record also holds the caps that gave its number. They show which hubs were reduced since. `--allow-shrink` is a field of
the cap or of the removal itself, and the number stops applying only when every reduction has it. So a rollout works, and no
hub approves a peer's mistake. Without the flag, one hub replaces the record after every member has answered as ready, and
it has merged all that they store. A dead hub's cap stays in that calculation.

A network's first caps follow the same rule. We considered trusting the cap of a hub's first start, but a hub that first starts
in a partition would then prune what the others saved. Instead, the first limit needs all members but one, because two store
every add. A new network that fills up [while two are missing](bugs/k4-first-cap-in-partition.md) can still need `--allow-shrink`.

## Who prunes

Hubs wait 2 s for each reachable hub with an earlier name. That only avoids contention.

| Confirmation | Result |
|---|---|
| Any second hub | Both sides of a partition pruned the excess: 40 segments for 20. |
| A majority that keeps no state | Rejected on paper. A hub that is cut off after its confirmation prunes, and the majority then selects other victims. |
| A majority that stores the victims, as one Paxos register | Chosen. The next proposer must take the same victims first. It costs two round trips and two commits for up to 256 segments. |

Majorities are counted in each hub's own view of the members. Two membership changes that one side of a partition has not
seen can make them disjoint.

## Packing

The limit assumes that replicas can fill every cap. Weighted placement does not: with caps of 10, 5 and 5, a sixth of the
segments belong on the two small hubs. Other weights would fix that case, but move data at the upgrade, and help neither small
samples nor a hub above its cap. So a full hub moves some replicas to hubs with space, and takes no moves until prunes have freed more.

## Space for an upload

RT14, RM2, DH4 and seeds 271 and 427 had one cause: a prune follows only saved segments, and saving needs space. Where the
segments are within the limit and no two hubs have space, nothing ever changes.

| Option | Result |
|---|---|
| Count a refused upload towards the limit | [Lost data](bugs/rt14-large-segments.md) for invalid, abandoned and unsavable uploads. |
| Suspend the tolerance for a retry, which waits for the prune | Helped only up to a tenth of a cap, and [pruned for an upload that was never saved](bugs/rm1-refusal-prunes-tolerance.md). |
| Delete an unlisted replica while its site has the file | Rejected on paper. It needs a new confirmation and a new deletion, and ends only DH4. |
| Save the retry above the cap, and let the ordinary prune follow | Chosen (`hub/cap_overrun.py`). It deletes nothing new, and no unsaved upload affects a prune. |

The chosen option had been rejected on paper, because an interrupted upload would leave an unlisted replica above the cap.
Two rules answer that. The first hub names its file only after the second has stored one. And the holder of a single, unlisted
copy sends it to a full hub, so that it is listed and counts.

A hub overruns its cap with one transfer at a time, and not while an excess awaits its prune, or while the reachable hubs could
not hold what a prune would leave. A first version compared that with their whole caps, and in seed 552 left a hub above its cap;
it now keeps the transit space. A segment of up to 2.5% of the cap also waits until the hub has deleted no replica for 20 s,
so that an ordinary backlog stays under the cap.

The cost: a hub can exceed its cap by a segment, or by its peers' unlisted single copies, until the next prune or move. If the
segments are so large that two copies of each cannot be packed under the caps, that [lasts until a later prune](bugs/hc2-hub-stays-above-cap.md),
and [can grow meanwhile](bugs/hc1-overrun-stops-saving.md).

## Order

Committed segments first across all sites would let one site's flood remove every other site's history, which new
agents need. So the site is chosen by size, and committed segments go first within it, whatever their task.

## The index

The SQL index read up to 1,024 rows for each (task, site) without yielding: 2 s with 600,000 segments. Its replacement
is in memory: one bitmap of positions for each (task, site), so "committed by all" is one intersection. Each process
builds it from checksummed records, 256 at a time. `python -m benchmarks.scale cap-lag` measures it.

With 2 million segments, the build takes 7 s of CPU in steps of at most 2 ms. The first selection kept one bitmap
iterator for each stream of each task, and had steps of 49 ms; on three real hubs, 471 of 13,925 lag samples exceeded
50 ms while 1% was pruned. With a heap of tuples instead, 6 of 4,659 did while 0.2% was pruned, none over 100 ms. A trace
on the standard event loop showed selection steps of at most 28 ms, and repair steps of up to 63 ms: the generated
history has no payloads, so repair searches for all of them.

## Two of six hubs down

Six caps of C give a limit of 2.25 C, and two copies of that exceed the four remaining caps. So saving stops before a prune is due (CP1). No rule
keeps the limit, two copies and the caps together.

| Give up | Result |
|---|---|
| The limit, during an outage | Rejected on paper. A prune is permanent, and the hubs may return a minute later. |
| The limit, always: what fits on a majority | Rejected on paper. Six hubs would retain 20% less, and 24 hubs 43% less, and the upgrade would prune that. |
| The caps: drop the last condition of `is_overrun_allowed` | Tried once in the simulator, with caps of 20 kB. All 58 segments were saved and 10 pruned, and the hubs ended at 93 to 125% of their caps. By arithmetic, the mean is 115%, and 163% with 11 of 24 down. Operators are told to leave only a few segments beyond a cap, so it was not adopted. |
| Saving | Kept. Nothing is lost, because the sites' outboxes keep the publications. |
