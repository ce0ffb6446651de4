# The promise check of 0.3.0

A model that wrote none of the code listed what the brief and the manual promise, recorded what clients sent and got back while nodes failed under load,
and checked the record. It extended [the black-box checker](black-box-check.md), which is not in this repository. No run lost a saved segment,
delivered one twice as unseen, skipped one, or showed a pruned one again.

## Method

Each node is a process with its own network namespace, and its own ext4 file system on a loop device. A *power loss* stops the process, shuts that
file system down without writing its journal or dirty pages, drops the node's packets, deletes its seal, and ends the agents on its host. It does not
reorder writes that the device has accepted. Two or three agents at each site use checkpoints, commits, `auto_commit`, `Publisher` or plain HTTP, with
their own encoder. Segments have 200 bytes to 13 MB, or 40 MB. Half are compressible, and a third of the publications draw from content that all agents share.

A run has two or three *epochs*: 30 s with up to three faults at once, of which at most one loses a hub's data, and then a wait for convergence.
There are eight profiles: all faults with 4 and with 6 hubs; two of six hubs down; site losses; power losses; large segments and relay faults;
storage caps; and lasting random cuts. All but that of the caps have relays. Five cores were saturated, so no time is a benchmark.

## Promises

| Promise | Check |
|---|---|
| P1: saved means two verified copies | When `wait` returns, two hubs' files decode to the ID. Power losses test the sync. |
| P1: the site keeps and retries | Each publication ends listed or pruned. `flush` returns only then, and `NotFoundError` needs a loss or a discard. |
| P1: a repeat changes nothing | An ID is listed once, with the publisher and time of its first save. |
| P2: no loss | Each saved segment has two files after each `hub wait`, and two intact ones at the end. Up to 300 are downloaded. Each prune was requested, or the caps required it. |
| P3: the set only grows | No listing of a node lacks an unpruned ID that it has shown, also from its first answer after a start. No 404 for one. |
| P3: never twice as unseen | Across all processes of an agent's name, a second delivery is `redelivered`. Without a restart or loss, no first one is. |
| P3: nothing is skipped | An exhausted pull has yielded, or counts as pending, all that was listed before it and that the cursor cannot cover. That includes own publications after the last commit or checkpoint. |
| P3: exactly once | Nothing comes again that the session, its checkpoint or a commit covers. |
| P4: 60 s | From the end of the last cut, pause or restart, until each hub lists every saved segment. Under lasting cuts, connected nodes save, list, read and prune within 60 s. |
| P4: never corrupt | Each pulled, sampled and downloaded segment is hashed, and ranges are compared. |
| P5: never reappears | Once a node has shown a prune, or a hub has named it as having applied one, it shows that ID in no answer. At the end no file remains. |
| Agents | Fencing, rejections, filters, `limit`, `start="now"`, samples, repeated batches, `list_pruned`, `find_excluded`, error classes and `Retry-After` |
| Caps | No prune below the limit. At the end, no hub is above its cap, and the live bytes are within 3% of the limit. |
| Data safety | The egress record has each segment that is attributed to the site, and no foreign one. A discard that exits with 0 is never listed. |
| Operations | Restores, rebuilds, drains, removals and reissues succeed. Replaced admin tokens get 401. Audit logs agree. `hub wait`, `verify` and `status --check` pass, or fail with hubs down. No node exits by itself or logs a traceback. |
| Clocks | One wrong clock, by 10 minutes or a day, dates no segment early. Only Python's clock is shifted. |

**Not checked here:** the figures, including the brief's three failures at scale, and learning; roles, renewal, proxies and schemas; the limits on bad input;
buffers, adapters, exports, `get_backlog`, `skip_backlog`, `Sample` and `agent remove`; metrics and alerts; upgrades; full or failing disks; a relay that lies;
networks of 2 or of over 7 hubs; and clocks that are wrong at several nodes. None of the 21 discards below exited with 0, so that check applied only once, in a trial run.

## Counts

Eight runs at each of four commits: seeds 100 to 107 at `083aeb3`, 200 to 207 at `2f7a795`, 300 to 307 at `147f077`, and 400 to 407 at `eecd97d`.
The first eight had no wrong clocks, and the probe of a node's first answers came during the second eight. All were judged by the final checks.

| Runs | Faults | Publications | Saved segments | Compressible | Over 4 MiB | 40 MB | Deliveries | Redelivered | Listings | Pruned | Sent by relays |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 32 | 868 | 24,614 | 21,193 | 10,429 | 595 | 89 | 157,485 | 38,760 | 23,035 | 4,029 | At least 3.7 GB |

| Kind | Faults |
|---|---|
| Kills and stops, 229 | A hub 64, an agent 55, a site 47, a relay 24, all nodes 7; SIGTERM 25; a site's reboot 7 |
| Power losses, 137 | A hub 61, a site 50, all hubs or all nodes 26 |
| Pauses, 69 | Any node 48, a relay 21 |
| Network, 219 | Cuts of a link 43, a relay 39, one direction 37, a site 17; partitions 34; lasting cuts 25; slow links 24 |
| A site's disk, 76 | Snapshot 23, wipe 15, restore 15, rollback 15, catalog damage 8 |
| A hub's disk, 49 | Snapshot 15, wipe 10, rollback 10, restore 6, catalog damage 5, removal as dead 2, replica damage 1 |
| Others, 89 | Discards 21, cache damage 19, wrong clocks 11, added hubs 10, site reissues 9, drains 6, caps 5, suspensions 4, admin reissues 4 |

The slowest hub listed everything 19 s after connectivity had returned.

## After the last change of the source

Seeds 500 to 507 ran at `44518c1`: 230 faults (35 power losses), 9,907 saved segments, 73,717 deliveries and 1,358 pruned segments. No segment was lost, skipped,
delivered twice as unseen, or shown after its prune. The checker reported **four violations, all from one event** of seed 507. A hub restarted while two
of five hubs were cut off, and then neither listed nor confirmed a prune within 60 s (three reports), so the run exceeded its time limit (the fourth) and skipped its final checks.
The [table of majorities](../docs/guarantees.md#majorities) states that limit, but it misses the goal of working with any minority down. The checker still does not exempt it, and EH6 now names five hubs too.

## Findings

| Finding | Outcome |
|---|---|
| After a partition, nodes keep different times and publishers for a segment that was saved on both sides. | Open: [DA1](bugs/da1-nodes-list-different-saves.md) |
| Before a site's start, `pending_count` was 5 with 6 segments unlearned. The site estimates it from its disk's cursor. | The manual says so now. |
| `list_available` raised an undocumented error when its site lost power or its disk between two pages. | The manual says so now. |
| Seed 105: a site still had 12 queued segments 100 s after the last fault. Its outbox was shrinking. | The only violation that remains in the count. The same cores ran six other networks, and pings timed out. That run's disk images may also have filled their memory. With less load and a check of that space, three runs of the profile converged within 15 s. The cause is not proven. |

## Exceptions

The checker counts each use of an exception, and has none that the documents lack, except that it cannot read an unmounted disk.

| Exception | Uses | Before the audit |
|---|---|---|
| A site lost an unconfirmed commit, rejection or first open. | 142 | Any later loss of its disk excused it. Now only one before the next convergence does, and none if `reject` returned `True`. Each lost commit preceded its loss by under 4 s. |
| DA1, counted at each node | 104 | Not checked |
| Under two files after `wait`: a holder had lost its data, or its disk was unmounted. | 53 | Any hub's loss excused even zero files, and no file was hashed. |
| A queued segment was lost with the site's disk. | 46 | Any later wipe or rollback excused it. Now the file must have been in that outbox. |
| NF2 | 34 | It also excused `flush` on the `Agent` that had published. |
| HO2 | 32 | Any earlier wipe or rollback excused each `NotFoundError`. |
| The two corrections of the manual above | 3 | |
| A plain GET returned a file that had been altered on that node's disk. Such a client must verify the hash. | 2 | It also applied before the damage. |

The audit also found that the 60 s began only when all operator commands had ended, that every kill of an agent counted as a possible commit, that own
publications were never expected again, and that an unfinished run passed.

## Does it detect violations?

It detects all 27 corruptions of a real record, which cover P1 to P5, commits, rejections, fencing, discards and the egress record. It also ran against broken copies of the product:

| The product | Reported |
|---|---|
| Saves with one copy | 116 saves with under two files |
| Does not sync segment files | 4 queued segments never saved, and 2 saved ones unreadable |
| Does not sync the catalog | Only that the nodes did not converge after the power losses |
| Forgets its hand-overs with a site's disk | 15 deliveries twice as unseen |
| Commits what was not yielded | 22 pulls that skipped segments |
| Lists from an old disk | 1 listing that shrank |
| Does not sync a backlog | 3 hubs without complete listings after 60 s |
| Ignores hashes | 23 wrong payloads |
| Lists an add that follows its prune | 572 answers with a pruned segment |
| Counts pruned bytes | 46 prunes below the limit |

Three first attempts were replaced. Without R12's check alone, a hub still does not list, because of Q3. With one origin for all hubs, or with neither files nor
catalog synced, the checker reported that the nodes did not converge, but not the intended promise.

## The reproductions of earlier bugs

Of 89 scripts, 88 pass, and one shows K6, a known issue. They ran at `083aeb3` or up to `62cafc3`. At first 72 passed, some of them without testing anything: 0.3.0 bypasses
`HTTPS_PROXY` for loopback, so their partitions had no effect. With `NO_PROXY=<-loopback>`, all of those ran again. Eleven scripts needed other changes:

- Three upgraded through mixed releases, and now follow the changelog. One of them expected the commands of 0.1.0 to work; it now expects them to name the upgrade.
- Two now accept "in effect, not confirmed" and go on to their assertion. One passes `--abandon-last-copies`, as the refusal advises.
- Two let the caps prune a segment of their set-up before they wait for it.
- Three follow a new path prefix, a new log message, and hubs that save but do not list without a majority.
