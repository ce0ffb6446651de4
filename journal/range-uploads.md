# Range uploads

**Problem.** An upload was one request on one connection for each hop. It restarted at byte 0, so 40 MB at 10 Mbit/s never
passed a proxy that closes tunnels after 20 s. Loss limited it. A preferred hub that had always been slow became the
baseline of its own deadline. A hub decoded a file only after its last byte, and no deadline knew that time.

**Choice.** Both hops go through the [planner](transfer-planner.md). [Architecture](../docs/architecture.md#uploads) has the rules.

| Question | Options | Choice and reason |
|---|---|---|
| Where do ranges wait? | In the file, with `write_range`; in memory, joined into one stream | Memory. Admission, space, schemas, direct I/O, hashing and the acknowledgement are the code of a whole PUT, so P1 has no second path. A follower would read buffered writes with `O_DIRECT`, which flushes them. |
| When does a partial upload reserve space? | With any range; with offset 0 | Offset 0. Probes and most races then cost no slot, file or second copy. |
| The commit | A request after the last answer; the hub finishes by itself | The hub finishes by itself. The last range waits 0.1 s for the outcome, so the second hop rarely needs a commit, and the first hop's is hidden behind it. |
| Lost ranges after a restart | A list of ranges in each answer; a flag | The flag `is_open`, and a commit that is refused while bytes are missing. |
| Decoding | After the last byte; while it arrives | While it arrives, for two uploads at a time, so slow senders hold at most two windows. Hashing overlaps decoding. |

## Figures

`unshare --net python -m experiments.range_uploads`: three hubs, a site at 1 Gbit/s, round trips of 10 and 60 ms, CUBIC, tmpfs.
The kernel has no netem, so a Python process delays the packets. **All five processes shared 4 cores of a machine with a load of 44
to 93 on 32, and equal code varied by a factor of two.** Each cell is one run, in seconds from `publish` until saved. Before is 7d72a06.

| Save | Before | Now |
|---|---|---|
| 40 MB, MTU 60,000: medians of three runs | 0.83, 0.78, 0.61 | 0.72, 0.70, 0.56; 0.52 on warm connections |
| The first such save after a start | 0.71 to 1.41 | **1.05 to 1.39** |
| 40 MB that shrink to 2.6, MTU 1,500: medians | 0.39, 0.99 | 0.55; 0.35 to 0.40 on warm connections |
| 10 kB | 0.18 | 0.19 |
| 10 MB, with the preferred hub at 8 Mbit/s | 10.3 each | 1.47, then 0.34 to 0.76 |
| 40 MB, MTU 1,500, 0.05% loss of the site's packets, slow start after idle | 5.1, 7.0 | 2.8, 3.5, 3.5, 6.8. **The target is 2.** |
| The same, with loss on every link | 6.9, 22.6 | 6.9 to 7.4 |
| The first hub is killed after 0.3 s | 0.99 | **1.47**, against a usual 0.6 |
| The first hub is frozen after 0.3 s | 1.51 | **2.11** |

A warm save of 40 MB spends 0.34 s on the first hop, 0.085 s until both copies are synced, and 0.07 s on the add.
In the two fault runs the standby had never sent or received an upload, so it paid the cost of the first save.

In simulated time (`tests/simulation/test_range_uploads.py`), 40 MB at 10 Mbit/s pass tunnels that close every 20 s in under 35 s,
and a fault at any stage adds under 1.25 s at 1 Gbit/s.

## What each rule gains

| Rule | Without it |
|---|---|
| A hub answers a commit every 0.1 s | The commit's timeout cannot tell a frozen hub from a slow second hop. Saves whose commit took 1.4 or 2.1 s were sent again in full. |
| Answers state the age of the oldest write, and ranges are answered from memory | With answers that waited for the disk, a fresh hub won every race. Six slow disks got 136 MB for each 40. |
| Uploads have their own connection pool | Polls took the warm connections. The median save of 2.6 MB at MTU 1,500 took 1.05 s instead of 0.46. |
| Eight ranges at a time, each at most about a sixth of the file | 18 ranges ended together, so the second copy began late. With 16, the median was 0.64 s instead of 0.56. |
| Another hub must promise four times the speed, not two | A probe on an idle link measured 2.8 times the rate, and a healthy upload repeated 25% of its bytes. |
| An upload leaves a hub for its rate only if that hub has had a queue | A recovered hub kept the small window of its probe, and was never used again. |
| A small upload is itself the probe of a suspect | By design, small files send no probes, so nothing would clear the suspicion. |

## Costs, and what remains

- **Repeated bytes.** A slow link probes each other hub once a minute, and its first upload races once: 0.4% at 4 Mbit/s over 13 saves. A probed hub gets an egress record.
- **Cold starts.** Eight connections and the planner's window each need their slow start, and idle connections close after 180 s.
  Keeping one standby warm would shorten a failover.
- **The add still has its own round trip.** R4 would allow the second hub to create it, once the first has said that its copy is
  durable. The record would then travel back beside the answer, which saves one round trip between hubs. It was not built.
- **Order.** Uploads share a link first come, first served, so a small save waits for a large one that began before it.
- A hub that is stopping refuses the next range, so the upload starts again elsewhere instead of finishing there.
