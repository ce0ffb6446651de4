# A check of the data path and the catalog's shortcuts

A review of [decoding in agents](decoding-agents.md), the [Unix socket](save-latency.md) of publications, batched hashing, the
bulk load, buffered prunes and the stored usage index. All runs used real processes on 4 busy cores, with Python 3.11.
No run lost, repeated or resurrected a segment.

## Faults that were fixed

| Fault | Evidence | Fix |
|---|---|---|
| A site served 4 HTTP downloads of compressed segments at once, where 0.2.0 served 64. Its agents count as one client. | Of 24 concurrent `GET`s of 30 MB, 4 got 429. With 4 stalled readers, every further one did. | Further downloads are decoded to a deleted temporary file. With 4 stalled readers, 100 `GET`s from 50 threads all succeeded. More slots would have cost a zstd window each. |
| An interrupted `publish` could swallow its `KeyboardInterrupt`, or keep its body for ever. | 9,618 interrupts: 3 swallowed, 20 threads leaked. | `_thread.start_new_thread`, and a timeout on the listener. |
| With exactly one free descriptor, `publish` stalled for 30 s in each attempt. With none, it worked. | The listener took the descriptor, and `accept` failed unnoticed. | The body is sent over HTTPS. |
| With `vm.overcommit_memory=2`, sealed files could exhaust the commit limit. | Reasoned, not reproduced: the setting affects the whole host. | The commit limit counts as a memory limit. |

## What held

| Trial | Result |
|---|---|
| 40 agents pull 24 segments each, with 931 interrupts, abandoned pulls and 4 kills of the site | Each segment once. No mapping remained. |
| An agent with 128 descriptors keeps 300 segments, forks `DataLoader` workers during its pull, and its site is killed | All hashes match. Dropping them frees 1.2 GB and all 142 mappings. |
| A process exits while its threads decode segments of 30 or 140 MB | 30 clean exits. |
| An agent changes to another user ID; an agent has 0 to 3 free descriptors | It maps the site's memory; it pulls everything. |
| A damaged cache file, read locally, by a remote agent and by `GET` | The right bytes. |
| A site and a relay with decoded cache files, as 0.2.0 wrote them, with one damaged and two pruned | The live segments, locally and remotely. The pruned files are deleted. |
| 60 publications near the block sizes and of 50 MB, overwritten after `publish`, while nodes are paused and killed | All hashes match, and `verify` passes. |
| Shared memory is closed right after `publish`, 300 times | No `BufferError`. |
| Four prunes of 20,000 in 150,000, each while a node rebuilds and is killed twice, and a hub once | Equal listings, no audit fault, and one index entry for each ID. |
| Two hubs in turn are restored under caps, with a usage index from before a prune of 45,000, and killed during the start | No further prune. |
| Two sites share a port on two addresses, and one is killed and restarted | All 25 publications are saved. |
| An agent's mount namespace hides the site's data | It gets all 6 segments, 3 from the site's memory, and publishes. |
| A hub is killed twice around the start of `verify`, and loses a replica file, in four rounds | The replica is restored, and `verify` counts all 1,500 segments. |

## Costs that remain

- **A range of a compressed segment that is not in the site's memory costs a whole decoding and hash**: 89 ms for each 1 MB of
  30 MB. A client that splits a download into ranges pays that for each.
- **Reading ahead needs address space.** Under `RLIMIT_AS`, a pull of 20 MB segments raised `MemoryError` with 250 MB to spare, and
  succeeded with 400 MB.

Not run: a control group's limit, separate network namespaces, and a kill in the middle of a long census.
