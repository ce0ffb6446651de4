# Lost segments, repair targets and replica churn

## The problems

With both replicas of a segment destroyed, every check passed: the status counted only held rows. With both disks
wiped, no hub had a row, so nothing looked for the segment. Three more faults came from a holder that planned from too
little. It asked a hub with 47 MB to spare for a 50 MB segment for ever. Its check loop waited for vouches, so single
copies waited 35 s behind a slow disk. And when two homes could not connect, each asked a third hub for a copy, which
that hub evicted: 267 MB/s of reads without a client.

## Finding a loss

| Option | Outcome |
|---|---|
| Count every segment's copies periodically | Not built: every hub would answer for 2 million IDs in each pass. |
| A catalog record for each loss | Not built: records are permanent, and a loss can end. |
| Each hub compares its rows with the segments whose home it is, and surveys the difference | Chosen. A page of 512 adds takes 8 ms of CPU in a catalog of 30,000, which extrapolates to 31 s for 2 million. |

A loss is a value of the row's `partner`, and a priority is an earlier `due`, so the table needs no migration.

Zero-copy rows come first, so after a mass loss their futile transfers would starve the single copies. One survey
therefore settles 512 of them before any transfer. In the simulator, with 30,000 lost segments on six hubs, all were
named 12.6 s after the first became unavailable, and a replica that was deleted meanwhile was restored in 0.1 s.

A wrong guess: that repair never read hub caches. It did whenever a hub still had a row, and that test passes on the old
code. Hub caches were ignored when no row was left, and site caches always.

## A census without events

The first census ran only after a start or a change of disks, waited for all members, and restored only segments without
any replica. A rollback that no hub detected therefore left single copies for ever, and a cached last copy could be
evicted while the census waited for an unrelated hub. It now repeats, and rests on one fact: a segment with fewer than two
replicas has a home without one.

| A home without a row finds | It does |
|---|---|
| One replica, and every member is ready and answered | Obtains a copy, and reports the shortfall meanwhile. |
| One replica otherwise | Has the holder check again. The holder knows its partner, and applies `repair_delay`. |
| None, and no hub that answered reaches a silent one | Queues the restoration. The substitute of an absent home does so only if a hub caches the segment, or an isolated hub would queue the whole catalog. |
| None otherwise | Surveys again later, and fails the checks meanwhile. |

**Wrong guess:** that a home may simply count a silent hub as having no copy. Under cut links it then copied segments that
had two replicas, which `test_no_replica_is_copied_or_hashed_repeatedly_under_cut_links` caught.

A copy in a site's cache is not requested while both homes are down and still members.

## Ending the churn

Forbidding eviction during any cut would fill the disks. Requiring only that every holder can dial both homes leaves a
cycle under one-way cuts, because a hub cannot know that a holder which it cannot dial relies on it. The rule is that a
holder asks only hubs with which it is connected both ways, and a hub evicts only if every other holder that it sees is
connected both ways with both vouchers. `tests/simulation/test_repair_plan.py` finds no cycle in the planner's state
graph for all 4,096 patterns of four hubs, or for 300 random ones of six. Three real hubs with one pair cut created no
replica and read 0.0 MB/s in 45 s.

## Evictions

With one queue for each pair of vouchers, the single copies above wait 0.5 s. That exposed another endless loop: a disk
that cannot hash 512 MiB within the timeout got the same request again. The batch size now follows the vouchers' speed.
