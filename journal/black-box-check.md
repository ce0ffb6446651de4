# The black-box check

**Problem.** The simulator shares its authors' assumptions, and replaces sockets, processes and disks. `tests/faults`
was written from the promises, the docs and the client code, without reading the node code or the simulator.

    python -m tests.faults --seed 1 --duration 120 [--storage-cap] [--scenario NAME]
    python -m tests.faults.mutant_table [--control]
    python -m tests.faults.remote DIRECTORY HISTORY    # Load only, for nodes on other machines.

## The promises and their checks

| Promise | Source | `check_` |
|---|---|---|
| A saved segment has two intact copies, also during eviction, a drain or a lost catalog. | P1, P2, R4-R6, R13 | `two_copies` |
| One hub alone puts no record into effect. | P1, R2 | `isolated_hubs` |
| A site keeps a segment until it is saved. | P1 | `outbox` |
| Every saved segment stays readable until it is pruned. | P2 | `no_loss` |
| Only an operator or a cap prunes, and a cap only its excess. | P2, R10 | `deliberate_prunes` |
| Listings shrink only by prunes, also after a wipe or a restore. | P3, R12, R16 | `listings_grow` |
| Nothing is handed twice as unseen, even if published twice. | P1, P3, R14, R16 | `unseen_once` |
| Nothing is skipped or learned twice across commits, crashes and loads. An agent's own segments are excluded. | P3, R15, R17 | `exactly_once` |
| A second process fences the first. | R17 | `fencing` |
| All nodes list every saved segment within 60 s. | P4, R1 | `convergence` |
| Nothing is corrupt or listed twice. Pulls obey `tasks` and `limit`. | P4, R7 | `integrity` |
| A pruned segment never reappears on a node that applied the prune. | P5, R8 | `pruned` |
| Prunes arrive before later adds. | R9 | `prune_order` |
| Errors are the documented ones, agents ride out restarts, and `verify` passes after repair. | Interface | `failures` |

Not checked: F1, overload (F2, R18), R3 (no clock faults), R11, credentials, `reject`, `start`, readers, and which
segments a cap selects. The 60 s of P4 are timed only at the end, from when the outboxes are empty. The bound for a cap
is statistical: at least 70% of the documented share remains.

## Choices

- **Replica files are counted on disk.** From responses alone, a missing copy shows only if the other one is destroyed
  before the repair. This is the one observation that is not a client's, and it is absent on separate machines.
- **Scenarios are directed.** R9 needs more pruned IDs than one sync response holds, a slow link and a later add; R12
  needs a restored hub that reaches only a stale peer. Each scenario builds such a state under the random load.
- **A seed fixes choices, not timing.** The history is the evidence, and the checker is a pure function of it.

## Bugs found

After a site lost its disk, a superseded agent process reopened its session and fenced its successor (R17). Fixed in
b688f59.

## Mutants

| Mutant | Failed check | Runs |
|---|---|---|
| R2 | `isolated_hubs` | 3 of 3 |
| R8 | `pruned` | 3 of 3 |
| R14 | `unseen_once` | 3 of 3 |

The other mutants have a scenario but no result yet. The runs of R16 stopped at the fencing bug, so they do not count.
With `--control`, 17 of 18 runs passed, and the other found that bug.

## Separate machines

At 86c1b3e: four hubs, two sites and one client machine with four agents; 40 MB segments; 205 faults in 12.5 minutes.

| Fault | Count |
|---|---|
| Power loss triggered by "saved": one hub / both holders / every node | 24 / 12 / 12 |
| Power loss at a random time | 77 |
| Partitions, 13 of them one-way | 36 |
| Pauses | 42 |
| Hub machines replaced by empty ones | 2 |

There was no violation in 639 "saved" answers, 1,907 deliveries, 134 agent starts, 116 prune requests and 10,595
listings. Pauses and partitions lasted 1 to 3 s, except one partition of 100 s. Three times, a hub logged a missing
replica directly after a power loss. No check failed and `verify` passed, but the cause is not established.
