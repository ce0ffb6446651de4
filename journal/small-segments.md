# The fixed costs of a segment

**Every figure here is from 4 cores of a machine whose load average was 40 to 95, with one ext4 disk without a journal.** One
version's time varied fivefold within minutes, so only figures from alternating runs compare. The network has six hubs and two
sites: `benchmarks/small_segments.py`.

## Problems

- A pull sent one `LocateSegment` for each segment. At full size that was [43% of a pull](compression.md) of cached segments.
- A site that returned to thousands of segments of 4 to 16 kB got 14 to 18 a second, with 60 ms between hubs.
- Small saves had become 8 to 11% slower than 0.2.0's, partly by the sync of the egress record.

## Pulls: a lease instead of a request

The request told the agent that the segment was not pruned, that the site was running and ready, and that its name and token were
still valid. Rejections never needed it, because the rejecting process drops the delivery itself.

| Option | Outcome |
|---|---|
| Check once for each batch, or every 50 ms | A slow learner would get a segment after its site had applied the prune. |
| A counter in a mapped file | Its write can fail on a full disk, and it outlives the site's process. |
| **A lock on one byte of the cache directory for each batch** | A release needs no disk, and the kernel performs it when the site exits. The check is three system calls. |

The site releases the lock in the event loop step in which a prune of the batch commits. Without the lock, the agent asks as before,
so another host, a file system without locks and every release are safe. A counter for the whole site would have sent every pull
back to requests after each prune of a storage cap.

The request also told the cache what the agent had read. A batch of more than an eighth of the cache therefore gets no lease.

| ms for each cached segment, one run | 0.2.0 | With leases |
|---|---|---|
| 10 kB | 2.38 | 0.155 |
| 40 MB | 41.7 | 6.2 |

The second row includes the earlier change from BLAKE3 to XXH3. What remains of it is the mapping and the hash, which R7 needs.
An agent on another host still sends two requests for each segment.

## Downloads: batches

Each segment stays one transfer of the planner, so failover, races and blame apply to it alone. Events of one iteration of the
event loop reach the planner together, and it emits one request. A prefetch worker starts up to 256 downloads at once. A hub reads
its local members in one blocking call, and fills the others by batches of its own. Any unusual member takes the path of a `GET`.
A single small segment uses the same route, because most arrive alone.

| 1,000 segments, two alternating runs | 0.2.0 | Batches |
|---|---|---|
| Segments a second | 35, 32 | 569, 409 |
| The site's CPU ms for each | 11.3, 12.1 | 1.25, 1.74 |
| Six hubs' CPU ms for each, idle work included | 14.2, 19.4 | 2.24, 2.68 |

**The target of 1,000 a second was not reached.** With 2,000 segments on tmpfs, and cold caches at the hubs, nine runs gave 700 to
900. Three more, after a restart of the site alone, gave 600. The site's event loop is the limit, at about 1 ms for each segment, and its profile is flat: the pull's scan 15%, the planner
13%, the choice of hubs 13%, garbage collection 10%, and verifying and writing 8%. The proxy has no slow start.

- **Requesting 1,024 segments beyond the pull's batch** gained nothing: 696, 759 and 800 a second, against 730, 846 and 736. I had
  taken the stages for serial, but the planner's window overlaps them already.
- The planner probed a suspect hub only with ranges of large files. With small segments alone, a site never returned to its own hub.
- A hub at first filled its cache for a replica whose file was missing, and so never noticed the loss. A test of repair found it.

Repair already had batches, but synced one file after the other. For 128 files of 10 kB in groups of 16, in three runs:

| One at a time | Write a group, then sync it | Also start each writeback at once (chosen, in groups of 8) |
|---|---|---|
| 0.48 to 0.51 s | 0.26 to 0.30 s | 0.18 s |

## Saves

| Change | Reason |
|---|---|
| A file is hashed on the event loop, forwarded from memory, created by its write and closed by its rename | Three thread switches instead of six, on each of three nodes. The next hop does not wait for this disk. |
| Each upload worker takes four small entries | Concurrent saves share the commits of all nodes, and the syncs between hubs. |
| Egress records that arrive during a sync share the next | Each is still durable before its first byte leaves. |
| A `flush` watches the newest entry of its agent | It examined the whole queue at each change: 35% of the site's interpreter time, at 1,000 entries. |

They were measured only together, and before uploads moved to the planner. 400 saves from four processes, three alternating runs:

| | 0.2.0 | After |
|---|---|---|
| Saves a second | 30, 30, 11 | 49, 51, 21 |
| All nodes' CPU ms for each | 115, 117, 197 | 70, 70, 110 |

**A single save is only as fast as 0.2.0's.** With both networks running, and taking turns save by save, the medians of three
times 50 saves were 93, 86 and 61 ms, against 90, 86 and 60. A trace of a save of 162 ms shows six syncs in sequence:

| Step | ms |
|---|---|
| The egress record | 9 |
| The second hub syncs the file beside its row, and then the name | 35 |
| The add is committed at the first hub, at a peer, and as in effect | 57 |
| Requests, and the file's creation and write | 61 |

Naming the file first would merge the second hub's two syncs. But a power loss could then leave a row and a name with torn
content, which counts as a copy until a scrub. The remaining gain is in the add: see [the earlier trace](small-save-latency.md).
At a high rate, a hub that stores no copy of most segments still spent about 20 ms on each, mostly on requests: see [the mesh](mesh-cost.md).
The `small` profile was not run against the baseline, because it needs more cores.
