# The CPU cost of receiving a range

**Problem.** At a full-size peak, the event loops of hubs and relays are the limit. With ranges, a site also used more CPU for
each received GB than 0.2.0 did. The aim was 0.7 of 0.2.0's.

**Method.** Three hubs and four sites run as processes on 4 cores and loopback, without relays. One site publishes random
40 MB segments, three at a time, and the other three prefetch them. After three segments, the CPU time of each process and
thread is read around 9 or 12 more, and divided by the GB that the three sites received. The hubs' figure includes both
uploads, cache fills and sending. The machine was overloaded, and one design's figures drift by 40% within minutes, so
compare only within a table.

## Each change by itself

| CPU s/GB, one run each; each row adds to the last | Sites | Their loops | Their other Python threads | Page faults at sites, 1,000/GB | Hubs | Their loops |
|---|---|---|---|---|---|---|
| 696dc98 | 5.54 | 2.14 | 2.09 | 188 | 9.86 | 3.55 |
| **Views of the chunks go to the writer, not a joined copy** | 3.47 | 1.20 | 1.23 | 12 | 8.41 | 2.95 |
| **No read-ahead when a temporary file is read back for its hash** | 3.02 | 1.15 | 0.83 | 7 | 8.05 | 2.86 |

- The join and its slice allocated 2 MiB for each range, which glibc returned to the kernel and faulted in again.
- Each read of 256 KiB asked for 8 MiB of read-ahead, also over the file's holes. `perf` gave that 5% of a site.
- **The pattern for `Content-Range` contained the offsets**, so a new range compiled a regular expression. The check alone
  now takes 3 µs instead of 64. It was 12% of a range's task under `cProfile`, and is below the noise of the tables.

## Options that were not kept

| Option | Result |
|---|---|
| One `pwritev` for a range, not a write for each 512 KiB | The sites' other threads took 1.45, 2.47 and 1.96 s/GB against 0.97, 1.08 and 0.98, alternately. Their loops took 1.41, 1.74 and 1.44 against 1.62, 1.70 and 1.50. |
| Reads of 2 MiB from pyreqwest, not 512 KiB | The sites' loops took 1.85 and 2.02 against 2.00 and 2.01, side by side. A cancelled range would also lose more bytes. |
| A trim threshold of 96 MiB, not 16 | No fewer page faults, once the join was gone. |
| Granian collects an uploaded range and calls Python once | The hubs' loops took 4.06 and 4.01 against 4.71 and 4.34, side by side, and the sites' 1.94 and 1.83 against 2.09 and 1.81. So it gains about 7%. |

The last option shows no progress within a range. If a link slowed down until a range took 30 s, the hub would abort an
upload that today continues. It needs another sign of progress first, such as the socket's `TCP_INFO`. Its code is
`experiments/single_batch_uploads.patch`. Hubs now read a range in [batches of 0.25 s](save-latency.md#ranges-in-blocks), which still show progress.

**Wrong guess.** One system call for a range was expected to be cheaper than four. The probable cause, which was not
verified, is that the page cache then takes 2 MiB folios, which a virtual machine has returned to its host.

## Beside 0.2.0

| CPU s/GB, three alternating runs | Sites | Their loops | Hubs | Their loops | All seven nodes |
|---|---|---|---|---|---|
| 0.2.0 | 4.55, 4.53, 4.44 | 1.16, 1.22, 1.06 | 7.92, 8.07, 7.42 | 2.90, 2.93, 2.66 | 14.5, 14.6, 13.7 |
| 696dc98 | 5.06, 5.91, 5.48 | 2.06, 2.39, 2.16 | 9.79, 10.61, 9.96 | 3.44, 3.88, 3.59 | 17.0, 19.0, 17.7 |
| **394a846** | 2.93, 2.94, 3.70 | 1.14, 1.14, 1.49 | 8.56, 8.18, 10.86 | 2.99, 2.83, 3.94 | 13.6, 13.2, 17.1 |

In the last run the publishing site, whose work did not change, also took 23% more. 394a846 includes other changes of that hour.

A receiving site takes 0.64 to 0.83 of 0.2.0's CPU. **All nodes together take 0.90 to 1.25, so the aim of 0.7 is missed.**
Granian's and pyreqwest's threads take 3.6 to 4.6 s/GB at the hubs, and a hub's loop has a flat profile: the largest
parts are SQLite, the checks of the token and the metrics, with about 5% each. Refusals and relays were not measured.
