# What the adapters cost, and how they hide downloads

All figures are from two cores of a host with a load average of 50 to 100, so times are rough.

## Stable-Baselines3

**Padding.** The library's buffer has the shape (step, environment), so 20 rows cannot fill steps of 16 environments. 0.2.0
repeated 12 of them, which doubled their weight. Holding the remainder back until the next import was not built: a small
segment might never be learned. Instead, the adapter records each step's padding, draws steps in proportion to their rows, and
lets the library read a padded step through a shallow copy with a smaller `n_envs`. `buffer.size()` still counts whole steps.

**Removal.** The ring must end up oldest first, and an interrupt must not leave it half moved. So all moves are prepared as
calls on chunks, and run without a bytecode between them: a compaction, and a rotation by three reversals.
The records were a dictionary of tuples, and every step was hashed at each removal. They are now arrays, and only candidates are hashed.

| `remove_pruned` of 10 rows from a wrapped ring (one run; peak by `tracemalloc`) | 0.2.0 | Now |
|---|---|---|
| 20,000 rows of 4 x 84 x 84 bytes | 1.8 s, 100% more memory | 0.5 s, 0.9% |
| 500,000 rows of 4 floats | 1.7 s, 424% | 0.03 s, 24% |

## `ReplayDataset`

Starting from whatever is cached would be fastest, but a cache holds the recent feed, so short epochs would never train
old tasks. A cached segment therefore replaces only a sampled one of the same task, and a task with nothing cached is
downloaded first. Which segments a batch has then depends on timing; `deterministic=True` restores the former behaviour.

60 segments of 8 MB in two tasks, a site limited to 12 MB/s without prefetch, `segment_count=8`, and 10 ms of work for each
batch. Both adapters ran on the same nodes' version, each at its own two sites:

| Wait | 0.2.0's adapter | Now |
|---|---|---|
| First batch, empty cache | 5.6 and 5.7 s | 1.4 and 1.5 s |
| Longest of the next 299 | 4.8 and 5.6 s | 0.02 and 0.05 s |
| First batch of a second process | 2.8 and 5.2 s | 0.05 and 0.08 s |

The price is variety: while the link is the limit, more batches are drawn from each segment.

## `replayhub export`

One run each, from the site's cache, with the start of the process:

| Input (`crop_int16`) | Parquet | Minari |
|---|---|---|
| 5 segments of 40 MB | 3.6 s, 454 MB of memory, 60 MB of files | 4.4 s, 229 MB, 122 MB |
| 490 segments of 8 kB | 3.8 s, 139 MB | 7.0 s, 133 MB |

Minari stores images as lossy JPEG by default, so the export turns that off. Nested lists cost Parquet time, and keep each array's shape in any reader.
