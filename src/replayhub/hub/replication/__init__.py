"""Keeps two copies of each segment at its homes: uploads, repair, rebalancing and eviction.

Repair is driven by holders. Each replica's row names the hub, and the disk, that was last seen with the other copy. The
row is queued while that is not the other home. When a member, a cap or a disk changes, or a hub stays away for
`repair_delay`, one local pass queues the affected rows. A hub counts as away while it is not ready or answers no
request, even if it sends some. Short outages add up, less a tenth of the time between them
(`hub/replication/failure_detector.py`). Between scrubs, a hub opens each replica and checks its size: at its start, and
then after 5 minutes plus 2 ms for each replica.

A check of a few replicas asks only their homes. It asks all hubs if that shows no two copies, a home is full, or a link
among the reachable hubs is cut. A holder asks the best-ranked hub that has space for the segment, can dial the holder,
and has not failed twice to obtain it. It skips a hub that failed its last two requests, or whose disk has stalled for
30 s. A replica is downloaded straight to `segments/`, and an unreadable one counts again in place once it passes a
check, so repair needs no spare space. Restoration, eviction and upload completion each have their own loop, so a slow
vouch delays no restoration. A hub keeps a surplus copy while any other holder is cut off from a home, because that
holder would request the copy again.

A request only names a candidate. Before each batch, a hub that is not a home among the present hubs surveys the copies,
and drops every request for one that it would evict at once. A change of the hubs ends the batch. So repair stops when
an intact hub returns, and the surplus copies are evicted without a transfer.

While a hub cannot reach another, it keeps 5% of its space for uploads, or 10% if it cannot reach several: it takes no
copy for another home into that reserve, unless the only copy is in a cache (`hub/replication/upload_reserve.py`). If a
peer still reaches such a hub, the reserve also covers the growth until the next cap prune.

A hub that fails to obtain a replica surveys all replicas and hub caches. If it finds none, the segment is unavailable;
if it again finds none and every member answered, it is lost (`hub/replication/rereplication.py`). Sites follow both
lists (`site/catalog/lost_segments.py`), through another hub if they cannot reach a home
(`hub/replication/unavailable_lists.py`), and upload what they have cached (`site/delivery/reupload.py`). A copy that
vanished with its row is found by the census (`hub/replication/missing_replica_scan.py`): each hub compares its rows
with the catalog's segments whose home it is, and surveys only the difference. A pass follows each start and each change
of members or disks, and repeats after 1 minute plus 2 ms for each segment. It also runs while members are down: after
`repair_delay`, the next hubs in rank count as the homes.

A node whose cache is full or unwritable streams the segments that clients read by ID, without a file
(`node/segment_sources.py`).

A hub restores missing copies at once, those of the segments with the fewest replicas first: eight at a time, or two
while it receives uploads. The move of a segment that has two copies waits until its home has had no upload for 0.25 s,
or proceeds at 20 MB/s (`hub/replication/rebalancing.py`). Moves of small segments, and those from a hub that is full or
near its cap, do not wait. A move that waited also has the lowest priority on both hubs' links.

Sweeps, checks, the census, evictions and the restoration of small segments work in batches of rows. Until 5 s after an
upload, those together take a fifth of the time (`BackgroundPacer`). A sweep alternates with the checks of the rows that
it has queued, so repair starts with its first pages.
"""
