# A new node loads the catalog in bulk

**Problem.** A site's join took 65 s and wrote 4.9 GB at 2 million segments, and 21 minutes and 144 GB at 20 million. IDs are
random, so each batch of 16,384 rewrote up to 16,384 pages of the ID index. The target is 2 minutes and 3 times the catalog's size.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| A snapshot of a hub's tables | The only one that avoids Python for each record. It needs a long read transaction or a second copy at the hub, positions are local to each node, and the receiver must trust or recheck the index. |
| Store the records invisibly, index them, then publish the vector | A second state of records, in which prunes, duplicates and listeners need new rules. |
| Flush a bounded buffer several times | After the first flush, each batch reads the table at random keys to find duplicates. |
| **Buffer the index entries of large batches, and search the buffer too** | Every invariant of a merge stays: each commit has records, entries and heads. It needs 16 bytes of memory for each ID until the flush. |

## Figures

`python -m benchmarks.scale join --hubs 3`, single runs on 3 cores of a machine with a load average of 60 to 70. The history has no
payloads, so `Census.check_segments` was disabled. With it, each hub spent half a core on absent replicas, and a site copied
47,000 records a second. The earlier figures above are from another run, under another load.

| | Ready | Index written | Writes | Catalog | Peak memory |
|---|---|---|---|---|---|
| Site, 2 million | 25 s | 37 s | 0.58 GB | 0.28 GB | 243 MB |
| Hub, 2 million | 23 s | 33 s | 0.58 GB | 0.28 GB | 251 MB |
| Site, 20 million | **302 s** | 448 s | 5.83 GB | 2.81 GB | 556 MB |

A hub's rebuild at 20 million was not run. CPU seconds for 2 million records, in one process without a network:

| | Merge | Flush |
|---|---|---|
| Buffered entries, and one pass for a batch without duplicates or pruned IDs | 19.0 | 4.8 |
| Also 64 rows for each `INSERT`, and one pattern match for each distinct set of names | 15.2 | 2.4 |

The pipelined request was not measured by itself. It hides the hub's read, 2 s for each million, and a round trip for each batch.

## What stands in the way

The site is bound by one core: 13 µs for each record on that machine, where the target allows 6. The profile is flat:
page I/O in the Python VFS 18%, validation 8%, sorting the buffer 9%, SQL 12%, decoding 5%, the group index, checksums and prefixes
about 3% each. We expected 6 µs from adding up the costs of the single calls, and missed the dictionaries between them.
Two minutes need the snapshot, or a merge that works on columns in native code.

A ready hub and a site that has caught up once still merge a long backlog in batches of 4,096, without the buffer.
