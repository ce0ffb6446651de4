# A new node loads the catalog in bulk

**Problem.** A site's join took 65 s and wrote 4.9 GB at 2 million segments, and 21 minutes and 144 GB at 20 million. IDs are
random, so each batch of 16,384 rewrote up to 16,384 pages of the ID index. The target is 2 minutes and 3 times the catalog's size.

## Options

Only the last was built, in two steps.

| Option | Assessment |
|---|---|
| A snapshot of a hub's tables | The only one that avoids Python for each record. It needs a long read transaction or a second copy at the hub, positions are local to each node, and the receiver must trust or recheck the index. |
| Store the records invisibly, index them, then publish the vector | A second state of records, in which prunes, duplicates and listeners need new rules. |
| Flush a bounded buffer several times | After the first flush, each batch reads the table at random keys to find duplicates. |
| **Buffer the index entries of large batches, and search the buffer too** | Every invariant of a merge stays: each commit has records, entries and heads. It needs 16 bytes of memory for each ID until the flush. |

## The buffer alone

`python -m benchmarks.scale join --hubs 3`, single runs on 3 cores of a machine with a load average of 60 to 70. The history has no
payloads, so `Census.check_segments` was disabled. With it, each hub spent half a core on absent replicas, and a site copied
47,000 records a second. The earlier figures above are from another run, under another load.

| | Ready | Index written | Writes | Catalog | Peak memory |
|---|---|---|---|---|---|
| Site, 2 million | 25 s | 37 s | 0.58 GB | 0.28 GB | 243 MB |
| Hub, 2 million | 23 s | 33 s | 0.58 GB | 0.28 GB | 251 MB |
| Site, 20 million | **302 s** | 448 s | 5.83 GB | 2.81 GB | 556 MB |

CPU seconds for 2 million records, in one process without a network:

| | Merge | Flush |
|---|---|---|
| Buffered entries, and one pass for a batch without duplicates or pruned IDs | 19.0 | 4.8 |
| Also 64 rows for each `INSERT`, and one pattern match for each distinct set of names | 15.2 | 2.4 |

The pipelined request was not measured by itself. It hides the hub's read, 2 s for each million, and a round trip for each batch.

## From 302 s to 118 s

The site was bound by one core, at 13 µs for each record, where the target allows 6. We had concluded that this needs a snapshot or native
code. It needed neither: most of the time went to work that was done twice, or for each ID although few need it.

| Change | Removes |
|---|---|
| Validation returns its adds | A second decoding |
| NumPy derives the prefixes from the digests. Only an ID whose prefix occurs twice, or in the index, is looked up. | Two hexadecimal conversions and a search for each ID. One duplicate no longer puts its whole batch on the slow path. |
| A bitmap of 2^28 bits over the buffered prefixes | The search of every sorted run, for 93% of the IDs or more |
| The group index takes the decoded adds, and updates its 960 bitmaps once a second | A third decoding, in a background task that took up to half of the loop |
| The output meter skips adds older than its window | 1.5 µs of 8.6, under the profiler |

They were not timed one by one on real processes, because the machine's noise exceeded most of them. In one process, 2 million records took 16.0 s
with 18% of the group index built, 13.4 s after the first two changes and a direct feed of the group index, and 12.7 s after the rest.
On an idle machine, three alternating runs of `join --hubs 3 --segments 1000000` took 8.8 to 11.3 s before and 6.4 to 7.2 s after, with the process's start.

`join --hubs 3 --segments 20000000`, one run on 3 cores at a load average of 35 to 70. Tests ran on the same cores during the hub's part.

| | Ready | CPU until then | Index written | Writes | Catalog | Peak memory |
|---|---|---|---|---|---|---|
| Site | 118 s | 115 s | 163 s | 5.92 GB | 2.83 GB | 668 MB |
| Hub | **126 s** | 123 s | 222 s | 5.93 GB | 2.84 GB | 661 MB |

These gained nothing measurable, or too little: decoding in slices of 512, so that the passes over the adds stay in the CPU's cache; decoding names
as a `Literal` of the known ones (0.66 against 0.75 µs); and filling bitmaps from an `array` (0.25 against 0.14 µs).

## What stands in the way

The load is still bound by one core, and has no margin. A site's profile at 2 million, before the prefix bitmap and the staging of the group index: commits and
checkpoints in the Python VFS 21%, the group index 14%, inserting records 12%, validation 11%, the ID index and totals 10%.

- The buffer takes 320 MB until its flush, so a rebuilding hub exceeds 500 MB for that long.
- The history has no prunes. A pruned ID still takes the path with a lookup, and was not measured at this size.
- A ready hub and a site that has caught up once still merge a long backlog in batches of 4,096, without the buffer.
- A first filtered pull takes under 0.01 s after the join, but 4.5 s at once after a restart, because it waits for the stored group index: 315,000
  bitmaps of about 60 positions. Merging them is half of that load, decoding them a quarter, subtracting the gaps a sixth. Loading only the groups
  that a filter names would help that pull, but not `start=N`. It was not built.
