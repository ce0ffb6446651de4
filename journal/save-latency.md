# The latency of a save

**Problem.** A save of 40 MB of `crop_int16` took 0.67 s at [full size](full-size-transfers.md), against a bound of 0.15 s. On loopback,
random bytes saved up to 30% more slowly than in 0.2.0.

**Method.** `python -m benchmarks.saves` runs several checkouts side by side, and they take turns save by save. With `--regions`, each node has a
network namespace: 1 Gbit/s and 10 ms from a site to its hub, and 60 ms between hubs. Figures are medians in ms. "Idle" is an idle 32-core
machine, which was available only twice: after the first three changes, and at the end. "Busy" is 3 cores for all nodes, on a machine with a load average of 20 to 90.
There, equal code differed by 10% in 25 saves, and only the cells of one run compare.

## `crop_int16`, 40 MB

| Idle, six hubs, 7 saves | Queued | Saved | All nodes' CPU, until it is read |
|---|---|---|---|
| With the first three changes | 71 | 262 | 651 |
| With all changes (another run, three hubs) | 63 | 236 | |
| Without the second hub's add | 73 | 334 | 667 |
| Without the Unix socket | 108 | 280 | 730 |
| With one compression thread | 66 | 319 | 718 |

| Busy, three hubs | Queued | Saved | Readable at another site |
|---|---|---|---|
| `crop_int16`, 15 saves: before, and with all changes | 222, 131 | 651, 384 | 848, 786 |
| 10 kB, 20 saves | 37, 32 | 218, 138 | 259, 224 |

The stages of a median save, by `experiments.save_timeline`. The limit counts each step's own time in one thread, or its link.

| Ends at, ms | Before, busy | First three changes, idle | Limit | The limit's step |
|---|---|---|---|---|
| The agent has the ID | 30 | 7 | 4 | BLAKE3 in four threads |
| The site has the bytes | 267 | 66 | 18 | One copy through the socket, 14 |
| Compressed | 266 | 81 | 47 | 43, beside the arrival |
| The first hub has the file | 318 | 114 | 72 | 2.5 MB at 1 Gbit/s, and 5 |
| The second hub has it | 438 | 166 | 103 | 30 |
| It has decoded it | 473 | 190 | 110 | 18 in all, mostly beside the arrival |
| And synced it | 486 | 195 | 112 | Two syncs |
| The add is in effect at the first hub | 622 | 232 | 144 | Two commits, and 30 |
| The agent knows | 640 | 242 | 150 | 5 |

## The second hub creates the add

| Option | Outcome |
|---|---|
| The first hub appends a conditional add early | A stream's records take effect in order, and every peer is offered them. |
| It withholds the last block until its copy is durable, so a complete file implies that | No new message. But the last block decodes to half of the segment, so the hubs would decode and sync one after the other. Hedged copies would each create an add. |
| **It sends `CreateAdd` when its copy is durable** | The request arrives about when the second copy is complete. The add returns in the first hub's open poll. |

**Safety.** The request proves the first copy, and the receiver has verified and synced the second, so R4 holds. The first hub answers
"saved" on the same condition as before: it has both answers, and the add is in effect in its own catalog, which takes two hubs' commits.
If that takes over 0.5 s and two round trips, it creates an add itself, and the other becomes a duplicate.

One thing changed: at "saved", the add may still be pending at the second hub. Recoveries and read barriers already wait for pending records.
But with two hubs, the loss of the first would leave the segment unlisted until it returned, so a hub that reaches only one peer
does not delegate. Imports and uploads above a cap do not either. On loopback the change gains 3 to 10 ms (idle, one noisy run). It costs a
request, and makes a segment readable up to 9 ms later there, probably because its author lists it last.

## From the agent to its site

| Option | Outcome |
|---|---|
| The agent compresses | The site would export bytes that it has not produced, such as skippable frames, past `export_schemas`. |
| A second HTTP listener on a Unix socket | It needs its own limit on anonymous connections, and the site's identity without TLS. |
| `vmsplice` into a pipe | 10 ms instead of the socket's 14, for `ctypes` calls. |
| **The site connects to a socket that the HTTPS request names** | Authentication, admission and errors stay as they are. The agent's CPU time halves, from 60 to 30 ms. |

**Wrong guess.** I expected 25 ms for the arrival, and it took 57. Random bytes even saved more slowly: 208 against 163 ms (idle). I blamed
the copy of each block into a second one, which also exceeded the pool, so a transfer now keeps the socket's blocks. On busy cores, the socket then gave
339 against 354 ms. **But that was not the cause:** idle, it is still 201 against 161 ms, and 182 with the copy. The timeline shows that the first hub, which now gets
eight ranges at once, forwards almost nothing until it has received most of the file. The socket stays for random bytes too, because `publish` returns after
74 instead of 126 ms, and a real link limits the upload anyway.

## Smaller changes

| Change | By itself |
|---|---|
| A hub decodes and hashes all arrived bytes in one thread call | 27 ms instead of 41 for one file, and 27 ms of CPU instead of 49 |
| The site keeps an arriving segment in memory for its upload | 236 against 239 ms for `crop_int16` (idle): within the noise. It spares reads from the disk. |
| It keeps the socket's blocks without a copy | 236 against 237 ms, and queued after 63 instead of 67 (idle) |
| The egress record is synced beside the compression | The trace had shown 5 ms after it. |
| The header of a local body is read first | 96 against 99 ms for 4 MB: within the noise |
| Files of up to 512 KiB are hashed inline and created by their write | 28 against 30 ms for 400 kB (idle). Equal code differed as much for 10 kB. |
| The last zstd context is kept for 5 minutes | Not measured. A new one cost [about 25 ms](compression.md#the-codec). |
| *Not kept:* three requests for an upload instead of eight | 643 against 339 ms for 40 MB |
| *Not kept:* ranges of at least 1 or 2 MiB | 93 and 101 against 96 ms for 4 MB |
| *Not kept:* a GIL switch interval of 0.2 ms | 78 against 74 ms for 4 MB |
| *Not kept:* a sparser long-range search | 34 instead of 43 ms, but 3% more bytes for 40 sites |

## Random bytes on loopback

The [result](#result-for-random-bytes) has the latest idle runs. The earlier, busy one below had 80 of each size up to 400 kB, 50 of 4 MB and 14 of 40 MB.

| Busy: 0.2.0, now | 10 kB | 100 kB | 400 kB | 4 MB | 40 MB |
|---|---|---|---|---|---|
| Saved | 37, 36 | 28, 27 | 66, 60 | 52, 59 | 229, 232 |
| Queued | 16, 15 | 12, 12 | 30, 30 | 27, 25 | 187, 121 |
| Readable at another site | 49, 53 | 37, 43 | 88, 89 | 78, 88 | 420, 462 |

**In the first idle run, 40 MB was 46% slower, and readable after 420 instead of 317 ms. 4 MB was still 8 to 14% slower, and so was the time until a segment is readable, at most sizes.** A file of 4 MB is six requests on each hop, which
all end together, so the hops do not overlap. 0.2.0 streamed one request. A small save's limit is its five syncs in sequence, of about 1 ms each:
the egress record, the second copy, its name, and the add on two hubs. The rest is five requests and about ten thread switches.

## What delays large random segments

None of these variants is in the product, but they led to the next two sections. The machine was idle. Each cell has three runs' medians,
of 15 saves, or 7 of 40 MB. The versions took turns within a run. "Trim" sets `M_TRIM_THRESHOLD` to 256 instead of 16 MiB in
`deployment/malloc.py`. "Long ranges" makes `Transfer.get_range_bytes` return `RANGE_BYTES` for every upload.

| Saved, ms | 10 kB | 400 kB | 4 MB | 40 MB |
|---|---|---|---|---|
| 0.2.0 | 28, 31, 31 | 28, 33, 30 | 46, 50, 44 | 137, 144, 133 |
| `34401d2` | 28, 30, 31 | 29, 32, 29 | 52, 53, 51 | 207, 181, 160 |
| Trim | | | | 146, 145, 143 |
| Four requests at a time instead of eight, of the same size | | | | 155, 157, 147 |
| Trim and long ranges | 26, 30, 27 | 27, 31, 28 | 47, 52, 44 | |

**40 MB: the allocator.** Trim removes most of the gap, and leaves 1 to 7%. The probable cause is that a hub buffers eight ranges and
copies others for its second hop, which exceeds the threshold of 16 MiB. glibc then returns the memory, and faults it in again. The cost
is that a node may keep 256 MiB of free memory.

| Traced 40 MB, ends at, ms | Unchanged | Trim, one block in each hash call, and retained blocks |
|---|---|---|
| The first hub has the last range | About 134 | About 100 |
| It has hashed and written the file | 161, after 74 of copying and hashing | 138, after 35 |
| The second hub has done so | 206 | 151 |
| The agent knows | 218 | 166 |

**4 MB: the number of requests.** Each hop has seven of at most 0.7 MB, which end together. The first hub had them at 26 ms, and the second at 44.
Long ranges alone gave 52 against 57 ms, and 0.2.0 took 50. But they ignore the window, so slow links would time out, and distant ones would use two
connections instead of six. They need a test for a near peer. The link's round trip is none: on a busy machine's loopback, it was 7 to 21 ms.

**Wrong guesses,** each from one idle run:

| Variant | Saved, ms |
|---|---|
| One block in each hash call. `experiments/single_block_hashing.patch` does so only while calls are fast. | 58 against 57 for 4 MB. With trim and retained blocks, 157 against 156 for 40 MB, and queued after 96 instead of 77. |
| The first hub retains 24 blocks for its second copy | 228 against 189 for 40 MB |
| The next range streams through `PartialUploads` | 151 against 157, beside those two and trim: within the noise. `BodyReader` delivers up to a whole range at once anyway. |
| Two TLS threads, or 16 arenas, beside the same three | 153 and 149, where 0.2.0 took 145 |

## Ranges in blocks

Counting confirmed the guess: a save of 40 MB cost all nodes 7,500 to 21,000 page faults, against 550 to 1,400 in 0.2.0.
Granian's thread now copies each chunk of a range into a pooled block, and frees it. The transfer adopts that block, so the number of copies is the same.
A range is of use only once it is complete, so it wakes the event loop every 0.25 s instead of every 10 ms. Only a file's first range still reports its first chunk, for a quick refusal.

| Idle, three runs of 7 saves of 40 MB | Saved, ms | Page faults, thousands |
|---|---|---|
| 0.2.0 | 148, 147, 139 | 1.0, 1.4, 0.5 |
| Before | 182, 169, 158 | 21, 8.5, 7.5 |
| A trim threshold of 64 MiB | 142, 140, 140 | 3.6, 2.0, 4.4 |
| **Blocks** | 150, 149, 139 | 9.1, 8.6, 7.9 |
| Blocks, and the threshold | 163, 138, 135 | 2.5, 2.2, 4.2 |
| Blocks, and four requests at a time | 149, 154, 135 | 9.3, 8.0, 9.4 |
| Blocks, a pool of 48, and retention for the second copy | 133, 142, 143 | 8.3, 6.9, 8.3 |

The threshold gains as much as the blocks do, but every node would keep up to 48 MiB more for good. The pool shrinks when it is idle.
Beside the blocks, 32 and 64 MiB gained no time in three more runs: 177, 159, 141 and 166, 162, 144, against 152, 154, 149.

**Wrong guess.** I expected the blocks to remove the page faults. Many of the others come after the save, from the read that loads a new replica into the page cache
for its first download, into a buffer of up to 4 MiB.

## Full ranges on fast connections

| Idle, three runs of 45 saves of 4 MB | Saved, ms | The hubs' event loops, ms |
|---|---|---|
| 0.2.0 | 58, 56, 53 | 43, 44, 42 |
| Blocks, and seven ranges on each hop | 64, 66, 61 | 56, 56, 51 |
| Two ranges where the round trip is below 5 ms | 58, 59, 55 | 43, 46, 48 |
| Also: the last block is written while it is hashed (not kept) | 60, 58, 55 | 46, 42, 44 |

| Rule for full ranges | Outcome |
|---|---|
| Only drop the division of a file into six ranges | No change. Files of 4 MB open the link's window to under 5 MB, and a range is a sixth of it. |
| The link's round trip is below 5 ms | One exchange in 32 is a sample, and the first ones took up to 55 ms on loopback. Two traced runs of three still had seven ranges on the second hop. |
| One connection has recently carried a range at 2 MiB in 40 ms | At 4 Mbit/s, the first range fitted into the shaper's burst, and a hedge then repeated 11% of a file. A simulator test found that. |
| **The same for ranges above 256 KiB, while the route's window holds six full ranges** | It measures what it decides, including the round trip and packet loss. It never applies at a round trip above 40 ms. |

## The header's own batch

The site reads a header first, so that its egress record is synced during the arrival. A trace showed that this had stopped working: the header's batch
was hashed together with the first block, and the first range then waited 3 ms for the record. A header is now hashed by itself, on the event loop.
Saves of 5 MB took 59.4, 57.0 and 54.7 ms instead of 61.4, 58.5 and 55.7, and 0.2.0 took 62.6, 57.3 and 56.3. Three requests at a time gained nothing.

## Result for random bytes

No change was tuned on these sizes. The 32-core machine was idle, and the versions took turns. Each cell has three runs' medians, of 9 to 21 saves.

| ms | 15 kB | 250 kB | 2.5 MB | 9 MB | 50 MB |
|---|---|---|---|---|---|
| Saved, 0.2.0 | 34, 36, 38 | 39, 32, 40 | 46, 45, 44 | 65, 70, 68 | 168, 173, 170 |
| Saved, now | 31, 31, 33 | 38, 31, 36 | **51, 48, 46** | 65, 68, 74 | 161, 161, 162 |
| Readable at another site, 0.2.0 | 42, 47, 50 | 55, 43, 50 | 75, 64, 65 | 136, 113, 108 | 365, 303, 291 |
| Readable, now | 46, 47, 50 | 60, 46, 56 | 92, 78, 73 | 143, 122, 124 | 430, 336, 320 |

**2.5 MB was 5 to 11% slower here, against a target of 5%.** [A later change](#medium-uploads) halved that gap.
**A segment is also readable 5 to 23% later than in 0.2.0**, from 250 kB on. 40 MB saved in 145, 154 and 154 ms, against 148, 153 and 153.
Before the header's change, on a host that made the machine wait for its CPUs, 3, 7 and 33 MB were -7 to 5%, 4 to 14% and 0 to 13% slower than in 0.2.0.

| `--regions`, three runs, without the header's change | Saved, ms | The hubs' event loops, ms |
|---|---|---|
| 3 MB, without blocks and full ranges | 170, 150, 148 | 79, 70, 73 |
| 3 MB, with them | 165, 147, 150 | 78, 68, 74 |
| 33 MB, without them | 432, 421, 481 | 233, 158, 282 |
| 33 MB, with them | 443, 422, 468 | 185, 137, 192 |

*Not kept:* `experiments/sendfile_page_loading.patch` loads a replica's pages with `sendfile` to `/dev/null`, without a buffer. Page faults fell from 8,100-9,200 to 2,500-2,700
for 40 MB. All nodes took 1,046, 747 and 765 ms of CPU time instead of 1,030, 932 and 920, and saves were no faster. It needs a test on file systems without `splice`.

## Medium uploads

**Cause.** A trace of 2.5 MB showed eight requests on the second hop for many saves in a row. A short range's duration is mostly the cost of its request,
so it often failed the test for a fast connection, and the ranges stayed short. A file of 1 MB had no range above 256 KiB, and so gave no sample at all.

**Change.** An uncompressed upload of 0.5 to 5 MiB also samples its total rate, from its start, with at most 2 MiB counted. Only such uploads read that rate.
A hop then takes one to three requests. The first version counted all bytes, and a planner test found that a round trip of 60 ms then passed.

| Saved, ms: idle, six runs of 21 saves, in turns | 900 kB | 2.5 MB | 4.4 MB |
|---|---|---|---|
| 0.2.0 | 42.4, 38.0, 42.3, 34.5, 36.7, 37.3 | 44.9, 45.8, 49.3, 41.7, 40.1, 42.8 | 51.8, 55.5, 55.3, 46.3, 48.1, 53.4 |
| Before | 44.4, 42.1, 45.8, 38.2, 37.7, 41.3 | 50.2, 48.8, 53.8, 47.9, 42.5, 47.9 | 51.1, 53.9, 58.0, 46.8, 47.8, 54.3 |
| Now | 43.0, 39.0, 44.6, 36.8, 34.8, 38.2 | 45.0, 48.2, 49.6, 43.8, 41.8, 47.6 | 51.9, 52.7, 57.7, 47.1, 50.2, 51.3 |
| Medians against 0.2.0: before, now | +11%, +3% | +10%, **+5.6%** | 0%, -2% |

**2.5 MB is at the target's edge, and not clearly within it.** The medians differ by 5.6%, the means by 4.3%, and single runs by 0 to 11%. The change was traced on
1 and 2.5 MB, so only the other sizes are new. Three earlier runs were on a host that made the machine wait for its CPUs. One timed out, and these are the others:

| Saved, ms | 700 kB | 1.5 MB | 2.5 MB | 3.3 MB | 4.8 MB |
|---|---|---|---|---|---|
| 0.2.0 | 37.8, 45.6 | 41.5, 46.8 | 49.2, 50.1 | 65.9, 48.5 | 65.3, 55.6 |
| Before | 39.7, 48.7 | 47.9, 55.2 | 53.5, 55.1 | 73.4, 54.1 | 65.0, 54.9 |
| Now | 40.8, 47.4 | 42.1, 47.1 | 46.6, 50.1 | 65.6, 48.4 | 72.2, 56.5 |
| *Not kept:* also hash up to 5 MiB on the event loop | 40.5, 42.2 | 43.0, 46.4 | 50.8, 51.4 | 62.5, 49.7 | 68.2, 56.0 |

With `--regions`, in one busy run, 1 MB saved in 130 instead of 131 ms, and 3 MB in 163 instead of 162. They were readable after 245 and 285 ms instead of 215 and 267. That run was not repeated.
*Not kept:* holding back the header's own range until more bytes have arrived, 48.9 against 48.8 ms for 2.5 MB (busy).

## Saves a second

**The target of 600 was not reached, and no gain was measured.** Six hubs and the client on 3 busy cores saved 47 and 70 segments of 10 kB a second
before these changes, and 61 and 46 after. A save took 8.6 requests, 13.5 thread calls, 2.6 commits and 83 queries, and the event loops used two thirds of
the CPU time. Their profile is flat: queries 10%, commits 9%, polls and their answers 12%, thread calls 7%, and vouches 4%. Vouches now hash
small replicas in batches. A large gain needs several segments in each request, on both hops.

**It is no regression.** 0.2.0 had reached 230 on another machine. With `benchmarks.scale mesh` for 6 s on tmpfs, in turns on one idle 32-core machine, it saved 180, 162 and 168 a second,
and this version 198, 185 and 195. All hubs' CPU time for a save was 38 to 42 ms, and is 35 to 37.
