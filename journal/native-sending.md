# Native sending

**Status.** Hubs and relays send ranges natively, in the order of the [send window](send-window.md). That window replaced the
rate controller with which the first tables were measured.

**Problem.** In 0.2.0, a hub's event loop reads and copies every downloaded byte, and saturates while the process uses under two
cores. Granian can send a file range from its own threads, but opens the path later, and reports neither the end nor an
error. Admission, pacing, byte counts, draining, revocation and the reaction to a read error all relied on those reports.

## The rule

A range is native only where no report is needed. Everything else is streamed as before.

| Concern | What replaces the report |
|---|---|
| Revocation | A native range has at most 4 MiB, which a socket's send buffer could hold anyway. The token is checked after the range's turn. |
| Read errors | `mincore` must show every page in memory. One read in a thread first loads cold bytes, or raises. |
| Admission | The slot is free at the hand-off. A client may leave 32 responses unread, and all clients 1,024. The descriptor scan releases those with an empty send queue. |
| Pacing | One turn for the whole range. `TCP_INFO` shows its delivery to the [send window](send-window.md). |
| Byte counts | Counted at the hand-off, as chunks were. A range's duration metric ends there too. |
| Draining | Granian's graceful shutdown finishes the response, within 5 s. |
| R7 | Only requests for the stored form, whose receivers hash the file. An arriving file offers each written range. |
| A renamed or deleted file | The name is checked against the open file just before the hand-off. After Granian's own 404, a node repeats the request once. |

## Measurements

`python -m experiments.hub_egress` at 2c92436, where `planner` is 5bb5e5b: loopback, TLS 1.3, the hub on 4 cores, readers on 2 others, random
bytes, three alternating runs of 3 to 5 s. Readers verify one pass, and then discard the ciphertext. The shared VM lost up to 15%
of these cores to steal, and ran nginx 1.22 (OpenSSL 3.0) at 2.6 GB/s, where an earlier machine gave 3.6. Compare within a table.

| 40 readers of 2 MiB ranges, unlimited; each row adds to the last | GB/s | CPU s/GB | Loop, ms a range | Ping p99, ms |
|---|---|---|---|---|
| `planner`: streamed | 0.75-0.81 | 2.15-2.30 | 2.44-2.64 | 5.8-5.9 |
| Native cached ranges | 1.43-1.77 | 1.92-2.13 | 0.84-0.92 | 28-62 |
| One catalog lookup and one page check for each request | 1.69-2.10 | 1.66-1.97 | 0.64-0.73 | 27-32 |
| **One multi-threaded runtime** | **1.79-1.87** | **1.81-1.88** | **0.66-0.69** | **22-25** |
| nginx | 2.35-2.78 | 1.44-1.62 | | 48-61 |

An earlier series, during which other work filled the readers' cores, gave 0.60-0.68, 1.36-1.68, 1.44-1.75, 1.54-1.68 and
2.58-2.68 GB/s, and a p99 of 13-18, 47-69, 38-57, 28-29 and 36-48 ms.

| The same readers, asking for 0.5 GB/s | CPU s/GB | Loop, ms a range | Ping p99, ms |
|---|---|---|---|
| `planner` | 2.02-2.38 | 2.41-2.80 | 3.3-5.3 |
| All but the runtime | 2.23-2.67 | 1.36-1.54 | 2.9-14 |
| All (steal of up to 23%) | 2.29-2.94 | 1.27-1.55 | 2.8-9.1 |
| nginx | 1.62-1.65 | | 4.3-5.2 |

| 16 readers of 40 kB segments (steal of up to 25%) | Requests/s | Loop, ms a request |
|---|---|---|
| `planner` | 1,330-1,640 | 0.56-0.62 |
| Native ranges, which these requests do not use | 1,180-2,000 | 0.47-0.66 |
| One catalog lookup | 1,190-1,650 | 0.52-0.67 |
| One write instead of a stream | 1,310-1,960 | 0.43-0.58 |
| One multi-threaded runtime | 1,910-2,920 | 0.33-0.47 |

| 16 followers of cache fills (`--follow`), the hub on 2 cores | GB/s | Loop, ms a range | Requests repeated after a 404 |
|---|---|---|---|
| Complete files only | 0.34-0.73 | 1.4-3.8 | 0-1.0% |
| Arriving files too, until they are complete | 0.27-0.90 | 0.9-4.2 | 0.3-2.8% |
| Arriving files too, until their last write starts | 0.29-0.74 | 1.3-3.8 | 0.07-0.7% |

That last workload thrashes a cache of three segments, and **shows no gain from sending arriving files natively**.

## What was missed, and why

A hub sends 2.3 times as much, but **reaches only 70% of nginx, and its p99 at saturation is 22 to 25 ms, not 20**.

- Python's 0.66 ms for each range is 0.33 s/GB, which is the whole difference from nginx's CPU cost. It is spread over
  about 500 calls. The largest parts are the prune check (two queries) and `mincore`, with about 0.1 ms each.
- The hub uses 3.4 of its 4 cores. The probable cause is its rate controller, which aims at a delay of 10 ms; the median ping takes 9.5.
- **Below saturation, native sending saves no CPU, and may cost 10 to 20% more.** Granian hands every 128 KiB from a
  reading thread to a TLS thread, and waking an idle virtual core is expensive. It halves the event loop's share.

## Other options, and wrong guesses

- **Read the range in a Python thread, and write it as one body.** It sees read errors and has no race on the name, but
  reached 0.52-0.91 GB/s in the earlier series, against 1.54-1.68. The variant replaced `send_file_range` by `os.pread` and `send_body`.
- **`/proc/self/fd/N`** would avoid the race too. It was rejected: if Granian opens it late, N can be any file, such as the TLS key.
- **A second hard link** for an arriving file was rejected: removing it changes the `ctime` by which the cache trusts the file.
- **More threads for file reads** cost more: 1.96, 2.12 and 2.73 s/GB with 1, 2 and 16 for each TLS thread. Sixteen malloc
  arenas instead of one gave 2.09. These are single, noisy runs.
- The race between the hand-off and a rename was expected to be negligible. It is not: see the last table.
- The first readers woke for every packet, which cost the sender 40% of its CPU and made native sending look slower than
  streaming. They now set `SO_RCVLOWAT`.

## The cost of a range

The same command with 20 readers, the hub on 3 cores, and three alternating runs. Steal was 1 to 41%, so the first two pairs
give the best run of each design.

| Change | Loop before, ms a range | After | GB/s before | After |
|---|---|---|---|---|
| The send window, with a `TCP_INFO` call for each poll of a response | 0.67 | 0.69 | 1.51 | 1.91 |
| The file stays open for 1 s (`hub/transfer/open_files.py`), and polls keep the GIL | 0.79 | 0.60 | 1.59 | 1.65 |
| 2c92436 against both, and the usage counters that were added meanwhile; steal of 14 to 24% | 0.75-0.78 | 0.63-0.76 | 1.17-1.24 | 1.14-1.37 |

**The target of 0.2 ms is missed by a factor of three**, and the ping's p99 at saturation rose from 20-28 to 27-40 ms. The profile is
now flat: about 500 calls, of which the scheduler takes a fifth, the metrics 12%, three checks of the token 10%, and `mincore` 5%.
Only larger ranges, or a handler outside Python, would close the gap.

Replicas are still written with `O_DIRECT`, because [buffered writes slow the save](write-path.md). Their first readers no longer
stream. With `--cold`, that changed the loop's cost from 1.69-1.84 to 1.52-1.81 ms, under 45% steal, so **no gain is shown**.

## What remains

1. Whole files above 4 MiB and decoded downloads still stream.
2. The simulator has no paths, so it always streams. Only tests on real files and sockets cover native responses.
3. Arriving files, and those of relays, are opened for each range. A relay streams a compressed file whose download has ended.
4. A range costs the event loop 0.6 ms, against a target of 0.2.
