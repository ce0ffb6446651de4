# The write path

**Problem.** A 40 MB save on loopback took about 275 ms. Three parallel durable writes take 33 to 52 ms on a newly
started machine. Later, buffered writes take 180 to 200 ms and direct ones 57 to 88 ms, probably because these virtual
machines return free memory to their host.

## Through the page cache

**Tried.** `python -m benchmarks.rounds.idle --count 7` on an idle 32-core machine, three alternating runs. Milliseconds.

| Change, added to the last kept one | Queued | Saved, median (range) | Kept |
|---|---|---|---|
| Baseline | 101 | 275 (274 to 281) | |
| The client hashes in four threads | 95 | 284 (274 to 286) | Yes |
| One hash call and one write for each batch | 91 | 260 (259 to 273) | Yes |
| The site uploads while the agent sends | 131 | 206 (198 to 207) | Yes |
| `O_DIRECT` | 157 | 229 (226 to 242) | No |
| Larger `malloc` thresholds | 133 | 203 (201 to 211) | No |
| Those, and `writev` without the copy | 132 | 205 (193 to 207) | No |
| Those, and hash and write in separate threads | 133 | 222 (222 to 230) | No |
| Those, and 2 MiB chunks for the HTTP client | 132 | 164 (146 to 166) | The chunks |

Then on two noisier 8-core machines, with `--count 25`, six alternating runs:

| Version | Queued | Saved, median (range) | Readable at another site |
|---|---|---|---|
| Baseline | 106 | 365 (286 to 563) | 542 |
| The kept changes | 209 | 275 (232 to 393) | 478 |
| And writes aligned to 1 MiB (`e7b731b`) | 229 | 302 (276 to 380) | 532 |
| And `O_DIRECT` | 219 | 338 (303 to 414) | 550 |

**Wrong guesses.**

- `O_DIRECT` avoids the cost of new page-cache memory only for the writer. Each file is read at once by the next hop,
  which then needs both that memory and the disk.
- Aligned writes were expected to make pulls much faster through large folios. A fixed cost of 5 ms had been mistaken
  for 0.9 ms of `mincore` for each segment. A pull of 25 segments went only from 8.2 to 7.5 ms, and saves became about
  10% slower.
- Overlapping the site's fsync did nothing for 1 kB segments: 30 ms before and after on the 32-core machine.

That left buffered writes, and a pipeline from the agent to the second hub.

## From blocks of memory

**Problem.** Eight writers got only half of SeaweedFS's throughput. `perf` on the first hub showed about 400 ms of CPU for
each save, half of it in the kernel. The largest symbol zeroed new page-cache pages; the next two were thread wake-ups.

The first verdict on `O_DIRECT` was wrong: that variant lost because the next hop read the file, not because of the writes.

**Tried.** PUTs to one of three hubs on an 8-core virtual machine. Identical runs differed by up to 60%, so the last five
rows kept all their networks running and took turns, five saves at a time. "Loop" is the first hub's event loop.

| Design | One save, ms | 8 writers, MB/s | Loop, CPU ms for each save |
|---|---|---|---|
| Before | 313 | 224 | 136 |
| Reused 2 MiB blocks, which the next hop reads; buffered writes | 246 | 275 | 105 |
| Those, with `O_DIRECT` and `fallocate` | 182 | 372 | 111 |
| Those, without `fallocate` | 162 | 432 | 103 |
| The same again, taking turns | 124 | 286, 467 | 71 |
| Copy and hash in a thread, not on the loop | 127 | 322, 388 | 58 |
| And the copy without the GIL, by NumPy (not kept) | 145 | 322, 379 | 60 |
| And Granian's thread collects the request body in batches | 141 | 314, 401 | 47 |
| And 4 MiB blocks (not kept) | 130 | 361, 426 | 42 |

The last four changes gain nothing in a short run. With six saves for each writer, the thread and the batches gave
630 MB/s against 486, at which the disk wrote 1.3 GB/s. They also halve the time that a save takes from other requests.

Taking turns with the old code, the finished change took a PUT from 234 to 142 ms, `publish` from 247 to 186 ms, and eight
writers from 228 to 400 MB/s.

On an idle 32-core machine, `O_DIRECT` by itself gains less: `publish` took 213, 133 and 158 ms, against 230, 148 and 172
with buffered writes from the same blocks.

**What was left.** One TLS stream cost its receiving thread about 60 ms for 40 MB: 26 in `recvfrom`, 16 in Granian and its
cipher, and the rest in copies and page faults. Only several streams for one segment could go below that, which no
1 Gbit/s link would show. The commits after the last byte added 15 to 20 ms.

**Choice.** Direct writes from reused blocks for replicas and the outbox. Caches stay buffered: they need no sync, and
their readers want the pages. The price is one disk read when a new replica is first served. The loser runs with:

```sh
PYTHONPATH=.:experiments/variants REPLAYHUB_VARIANT=experiments.write_path.buffered python -m benchmarks.rounds.idle
```

## Fewer hand-offs of the GIL

**Problem.** A PUT took 122 ms, but only 48 ms when the hub discarded the body. For each save, the first hub's threads
were scheduled 1,100 times and took 2,900 page faults. Wake-ups and context switches were a fifth of its CPU time.

**Tried.** All variants ran side by side without moves, and took turns with ten PUTs. Each column is another machine, and
gives the median milliseconds before and after one change. Turns of one variant differed by about 10 ms on 32 cores, and
by 50 ms on 8.

| Change | 32 cores, 4 turns | 32 cores, 5 turns | 8 cores, 7 turns | Kept |
|---|---|---|---|---|
| Larger `malloc` thresholds, which leave 50 page faults | 122, 112 | | 134, 121 | Yes |
| Batches of the request body of 2 MiB, not 1 | 115, 104 | | 121, 108 | Yes |
| One `O_DIRECT` descriptor for a file, not for each block | 115, 104 | | 108, 104 | Yes |
| Those three together | | | 134, 104 | |
| Two or four pending reads in Granian | 112, 115 | 97, 104 | 101, 100 | No |
| No second task for each chunk that pyreqwest sends | | 104, 104 | 104, 101 | No |
| `ftruncate` or `fallocate` before the writes | 104, 107 | | | No |
| A read buffer of 2 MiB in Granian | 107, 103 | | | No |
| 20 blocks for a transfer and 96 in all, not 8 and 24 | | 104, 97 | | No |
| Blocks of 4 MiB | | 104, 90 | | No |
| `TCP_CORK` in the agent, timed with `publish` | | 132, 127 | 126, 140 | No |

The first two changes raised a hub's peak memory with 32 concurrent uploads from 496 to 579 MB, in one run. Larger or more
blocks would raise it again. Each hop also waits for a whole block, so by calculation 4 MiB adds 17 ms a hop at 1 Gbit/s.

**Wrong guess.** Granian reads one chunk for each call from Python, so I expected its TLS thread to be waiting for the GIL.
Pending reads did take a discarded body from 48 to 38 ms, together with the thresholds. A save gained nothing, because the
forwarding is slower: pyreqwest asks the event loop for a chunk only after it has sent the last, and copies it under the GIL.

## Three sites seemed slower than one

**Problem.** Eight agents published 359 MB/s through one site, and 192 through three.

**Cause.** The benchmark, not the sites. It ran both on one network, three sites last. In the other order, three sites got
385 MB/s and one got 346. Plain direct writes show why: the virtual disk took the first 12 GB at 5.8 GB/s, the next 16 GB
at about 0.4, and the rest at 2.7. After the files were deleted, it slowed at 12 GB again. The last phase began at about
10 GB. Each throughput is now measured on a new store, where three sites got 611 MB/s and one got 379.

Two real costs appeared in the same traces.

- When that disk slowed under all hubs at once, hedges stored up to 42% more replicas than the saves needed.
- A site forwards at most four publications from memory, and reads the others back from its outbox. With eight slots, eight
  writers got 457 and 501 MB/s instead of 395 and 270. The limit stays, because eight uploads would share a slow link.
