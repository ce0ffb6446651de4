# Repair ends with its outage

**Problem.** A holder's request became a durable row at the acquirer, and nothing checked that row again. Holders send
about 1,000 requests a second, and an acquirer copies a few segments of 40 MB in that time. So minutes after
`repair_delay`, the whole of an absent hub was queued, and its return changed nothing. Each such copy was then hashed on
two hubs and evicted.

**Options**, compared by reasoning.

| Option | Verdict |
|---|---|
| Requests only in memory, bounded, and repeated by the holders | It needs flow control between holders and acquirers, or a rebuild of small segments waits for the holders' back-off. Rows remain for failures and lost segments, so it adds a mechanism. |
| Delete all requested rows when the hubs change | Hubs notice a change at different times. A row of a real loss would wait up to 10 minutes for its holder's retry, and a request from a holder that has yet to notice would survive. |
| Survey before every batch | It adds a round trip to all hubs to each batch of a real repair. |
| Transfer only if the holder's plan, recomputed here, names this hub | The holder knows of failed requests that the acquirer cannot see, so a real repair could be refused for ever. |
| **Survey only where this hub is not a home among the present hubs, and drop what it would evict at once** | Chosen |

A rebuilt hub, and the substitute of an absent one, are homes, so a real repair sends no further request. The test for
"would evict" is the holders' own `plan_repair`, so the two cannot disagree about cut links or full hubs. A segment with
fewer than two visible holders is always copied. Rows of 0.2.0 need no migration.

Two further paths had to close. A batch has 64 transfers, so each one first compares the present hubs with those of its batch.
And a holder that has yet to notice the return, but already surveys the returned hub, sees two copies and requests a
*move* to the substitute. Moves to a hub that is not a home therefore become rows too.

## Space for uploads

After a 3/3 split, each side holds 80% of the segments. Two copies of them need 120% of caps that were 75% full.

| Rule for copies that stand in for an unreachable hub | Simulated ring of six hubs with caps of 21 segments |
|---|---|
| None | Saving stops (GC2). |
| Leave 5% of the space with one hub unreachable, and 10% with more | 5 of 6 saves. The reserve ended one segment before a prune was due. |
| Also leave the growth until the next prune, if a peer reaches an unreachable hub | 6 of 6; from 30 segments, 40 of 40 in three seeds, with prunes |

The growth is not always reserved, because two hubs that are really dead would then be repaired completely only below about 35% of
the limit (calculated). A single loss fits under either rule. Not copying while a peer reaches the partner was rejected: the
partner may have lost its file, and without relayed surveys nobody would know.

**Wrong guess.** The first 3/3 test filled the caps despite the reserve. The simulator's caches hold every segment, and a
segment whose only reachable copy is in a cache is stored in any case. That stays, because it may be the last copy.

**Cost.** A side of a split that has no majority cannot prune, so it saves only until its reserve is full: 10% of three hubs
of 36 TB is 90 hours at half of 33 MB/s (calculated). Hubs that are over 90 or 95% full restore a dead hub's copies only after its removal.

## Measurements

Six hubs shared 3 cores of a saturated machine, with their data on tmpfs. The counts do not depend on that, but the times do.

| Outage | Figure | Before | After |
|---|---|---|---|
| A hub with 4,952 replicas of 40 kB is killed for 8 s; `repair_delay` is 3 s; three alternating runs with saves | Copies after its return, including the moves of new saves | 60, 52 and 55% | 0.2, 0.2 and 0.2% |
| | Copies during the outage: the speed of a real repair | 2,085, 2,408, 2,228 | 1,913, 2,193, 2,257 |
| Split 5/1, healed once 10% is copied; 12,000 segments of 33 kB; one run | Copies once all links are up; until no surplus remains | 85%; 14.6 s | 0; 2.5 s |
| Split 3/3, the same | The same | 96%; 77.8 s | 0; 5.4 s |
| | Until 10% is copied, 5/1 and 3/3 | 7.4 and 14.7 s | 8.0 and 14.0 s |

Between the heal and the last link's return, 12 and 28 further segments were copied. The splits are
`unshare --map-root-user python -m benchmarks.scale return-after-partition`. Its counterpart `return-after-crash` gave 0 of 3,976.
