# What the simulator found

Seeds refer to the commit before each fix; any change of the code changes the schedule of a seed. Findings of the
black-box test are in `black-box-check.md`.

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 8264, 338 | **P2:** a replica counted as a copy, and would not have survived a power loss | A cached file was renamed into the store and then synced. The fsync failed, the hub crashed before it quarantined the file, and the next fsync succeeded without writing anything. | A cached file is promoted by copying it through the normal write path. |
| 5306 | **R9:** a site received a gap without its prune; once in 100,000 seeds | A commit succeeded but reported an I/O error. In the few steps before the hub stopped, a sync response saw the new rows with the old vector. | Queries stay on the old snapshot unless the commit's callbacks run. |
| 7101 | An internal error while a node was stopping | A request started a task in a group that had already failed. | It is refused as unavailable. |
| 224 | **P1:** a segment was listed twice | A second add arrived while the row of the first was damaged, so it was not marked as a duplicate. | A damaged add counts as an add. |
| 3193 | **P5:** pruned bytes stayed in a hub's cache | An eviction was cancelled during its rename, so the cache never indexed the file. | The cache indexes it in `finally`. |
| 5197 | **P4:** a site never synced again | A damaged prune row made every merge fail, which marked every link down, and row repair used only links that were up. | Row repair tries all links. |
| 2928 | **P4:** a wiped site never recovered | All hubs that it was provisioned with had been replaced. | `node.json`, which is outside `data/`, follows the membership. |
| 4585 | A drain never ended | An upload that had passed the "is active" check finished after the hub had sealed itself. | A hub seals only with no transfer running. |
| 126 | A surplus copy stayed | A replica settled while a hub counted as absent, and the hub returned before any sweep had seen that view. | Plans use the placement of the last sweep. |
| 1118 | A surplus copy stayed for ten minutes | Its holder was in back-off when the home obtained its copy. | A home that settles tells the other holders. |
| 44178, 64331 | A drain paused for ten minutes | Flapping links had used up a replica's retries, and one more lost message then cost the longest back-off. | The longest back-off grows with the backlog, from 10 s. |
| 157 | A live agent was fenced after its site was restored | The backup's sessions and fenced list outlived the recovery. | Recovery ends every session. |
| 8391 | The same, after a wipe | A delayed copy of an old open arrived after the rebuild. | An open names the site's disk generation. |

**A wrong fix.** For seed 8391, we first let a lost session replace one that had never pulled. The black-box test then
showed an old process fencing a new one, which is the more realistic case.

**A fault in the oracle.** Seed 2314 reported an add with no copy. The oracle learned of a pushed record only when its
request was answered, and the acknowledgement had travelled by another exchange first. It now reads the request on
arrival. The check itself is unchanged. Likewise, seed 76926 reported the deletion of an unpruned replica: the hub had
committed the prune and crashed before the oracle's callback. The oracle now also reads prunes from the disk at each start.

**Mutants teach too.** The first R1 mutant, an origin derived from the hub's name, survived over 200 seeds: recovery
fetches the hub's old records before it accepts uploads, so only a membership command during recovery reuses a dot. The
run that was meant to catch it found the duplicate listing above. Recovery from a majority (R12) is caught only about
once in 200 seeds, even with a fault that isolates two hubs and then wipes one of them.
