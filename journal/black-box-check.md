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
| All nodes list every saved segment within 60 s. | P4, R1 | `convergence`, `catch_up` |
| Nothing is corrupt or listed twice. Pulls obey `tasks` and `limit`. | P4, R7 | `integrity` |
| A pruned segment never reappears on a node that applied the prune. | P5, R8 | `pruned` |
| Prunes arrive before later adds. | R9 | `prune_order` |
| Errors are the documented ones, agents ride out restarts, and `verify` passes after repair. | Interface | `failures` |

Not checked: F1, overload (F2, R18), R3 (no clock faults), R11, credentials, `reject`, `start`, readers, and which
segments a cap selects. The 60 s of P4 are timed only after `concurrent_saves`, and at the end, from when the outboxes
are empty. The bound for a cap is statistical: at least 70% of the documented share remains.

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

A mutant counts as caught only if the check named here fails; a timeout or another check does not count. Each was
caught with seeds 1 and 2. With `--control` (seed 1, 30 s), every scenario here passed on the unmodified package, as did
a run of all 18 scenarios (seed 3, 240 s, 33 faults, 1,485 "saved" answers). The runs span 8013e8d to 373533a.

| Rule | Mutant | Scenario | Failed `check_` |
|---|---|---|---|
| R1 | Every hub process uses the same origin | `concurrent_saves` | `catch_up` |
| R2 | A record takes effect without a second hub | `hub_isolation` | `isolated_hubs` |
| R4 | A hub answers "saved" without the second copy | `hub_isolation` | `two_copies` |
| R5 | A hub deletes files that its database does not know | `catalog_loss_without_repair` | `two_copies` |
| R6 | A hub evicts a replica that is not at home without any vouch | `offline_bit_rot` | `two_copies` |
| R7 | Receivers do not compare the hash | `bit_rot` | `integrity` |
| R8 | An add that arrives after its prune is listed | `concurrent_prune` | `pruned` |
| R9 | A sender puts adds and gaps before prunes | `prune_backlog` | `prune_order` |
| R10 | A hub counts and prunes segments whose home it is not | `partition` | `deliberate_prunes` |
| R12 | A hub with an old disk answers clients at once | `hub_restore` | `listings_grow` |
| R13 | A leaving hub does not wait for its replicas to move | `hub_replacement` | `two_copies` |
| R14 | A batch is handed over before it is durable | `site_crash` | `unseen_once` |
| R15 | A commit covers segments that were not yielded | `agent_crash` | `exactly_once` |
| R16 | A rebuilt site does not treat the catalog as handed | `site_data_loss` | `unseen_once` |
| R17 | A segment whose download fails is skipped | `site_isolation` | `exactly_once` |

Five results needed a stronger test:

- **R1** first failed only through a stalled run, and then survived saves on both sides of a partition: the test's
  operator pruned the segments on which the catalogs differed. It now prunes only what every hub has listed, and
  `catch_up` times P4. The margin is small, because the audit starts to repair reused dots after about 60 s.
- **R5** survived `catalog_loss`, probably because the peers had already replaced the files that it deleted. In the
  new scenario, the peers cannot reach each other.
- **R10** survived because a slow machine saved 43 segments and never reached the cap. The run now fills the caps
  first. The mutant then retains about 1.0 MB; the documented share is 2.0 MB.
- **R15** survived `site_crash`, which left a commit in the middle of a batch to chance. `agent_crash` forces one.
- **R13** was caught only at the second and the fifth replacement. With 1.2 MB segments on the slow links, it is caught
  at the first.

## Separate machines

At a6da0a8: four hubs, two sites and one client machine with four agents; 40 MB segments; 203 faults in 16 minutes.

| Fault | Count |
|---|---|
| Power loss triggered by "saved": one hub / both holders / every node | 16 / 6 / 8 |
| Power loss at another time | 90 |
| Partitions, 13 of them one-way | 37 |
| Pauses | 44 |
| Hub machines replaced by empty ones | 2 |

The checker found no violation in 693 "saved" answers, 2,049 deliveries, 178 agent starts, 126 prune requests and 13,515
listings. Pauses and partitions lasted 1 to 3 s, except two partitions of about 100 s that isolated two hubs. After
these two began, the first "saved" for a new segment took about 25 s and 13 s. Saves once stopped for 73 s (O2).

An earlier run (86c1b3e, 205 faults) passed, but its history was not kept and its pruning could hide an unlisted segment.

**Observation O1, explained.** Three times, a hub logged a missing replica directly after a power loss; no check failed
and `verify` passed. A replica's row is committed before its file is named and deleted after it, and nothing is
acknowledged in between. A power loss in either interval leaves a row without a file, on which no promise depends.

**Observation O2, an outage.** While two hubs were isolated, the other two lost power. They restarted as recovering,
which needs every member, and refused uploads until the partition ended. The injected power loss kills the processes and
drops unsynced writes, but does not reboot the kernel. A node treats a marker whose change time survived without its
content as a restored copy, unless that time precedes the boot. Up to this point, 75 of 79 logged restarts began a
recovery. For the rest of the run, nodes were restarted 1 s later, in a time namespace that resets `CLOCK_BOOTTIME` as a
reboot does. None of the 72 logged restarts then began a recovery, and saves resumed after each of five repetitions of
the fault. That changed the test, so the node was fixed too: it now syncs the marker every 0.5 s while it commits. With
the original injection, none of 24 restarts began a recovery (three nodes on one machine, small segments). The whole
203-fault run has not been repeated since.
