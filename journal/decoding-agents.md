# Where a site's segments are decoded

**Problem.** A site wrote each segment decoded to its disk: 42.6 MB for a `crop_int16` segment that is stored in 2.5, or 14 TB a day
at the growth target. A pull that exceeded the page cache read those bytes back, and the
[full-size peak](full-size-transfers.md) had a p99 of 5.6 s although no round waited for the network.

## The limit

A `crop_int16` segment of 40 MB takes 12 ms to decode, 10 ms to check against its ID, and 1.9 ms for the harness to read. A pull of
750 is 30 GB, so a site of 12 GiB must read it from a disk or decode it. With 100 segments in memory, 3 cores need
(650 x 14 + 100 x 2) / 3 ms = **3.1 s, so no design meets 2 s there**. For 250 the limit is 0.8 s. A disk would need 10 GB/s.

## Options

Medians of 12 for one segment, on one core of a busy virtual machine.

| Option | ms | Outcome |
|---|---|---|
| Decoded files: lock the page cache and hash it | 2.0 | Was the design. It needs `CAP_IPC_LOCK` or a raised `RLIMIT_MEMLOCK`, and pages that stayed in memory. |
| The same for an ordinary user: copy and hash | 13 | As much as decoding. The benchmarks run as root, which had hidden that. |
| Each agent decodes into `bytes`; a NumPy buffer; a reused one | 49; 18; 12 | **Chosen**, in threads, for what the site's memory lacks. Floats take 26. |
| A sealed memfd with small pages: create; map | 39; 5 | Mapping costs more than the hash that it saves. It remains for Linux before 6.1. |
| The same after `MADV_COLLAPSE`, aligned to 2 MiB | 9; 0.05 | **Chosen.** Creation takes up to 100 ms if the hypervisor must supply the memory. |
| Files in `/dev/shm` | | Not built. They outlast a crash, and take the space of PyTorch's workers. |
| The path `/proc/PID/fd/N` | | Not built. An agent under another user ID cannot open it. |
| Decoding at the first access to `arrays` | | Not built. It only hides the cost from `pull`. |

**The cache keeps the stored file.** The site decodes it once to check the ID, and does so into a memfd, which it seals and keeps.
An agent gets the descriptor from a Unix socket for a token in its delivery. Without it, the agent hashes the stored file (0.07 ms), and
decodes it. The kernel cannot reclaim a memfd, so the site takes half of what is available beyond a quarter of its host or cgroup,
checks that four times a second, and drops what all agents have committed. A relay now serves its cache, so its second store was deleted.

## Result

`python -m benchmarks.pulls --rate 14 --agents 2`: one site and its agents on 3 cores of an idle machine, as root, three alternating
runs. A host of 12 GiB is emulated: the old design keeps 8 GB in the page cache, and the new one has `--memory-cache-size 4GB`. Arrivals
end before the pulls. Cells are medians, with the range of the runs.

| `crop_int16` | Decoded files, 95 | Now, 95 | Decoded files, 250 | Now, 250 |
|---|---|---|---|---|
| **Pull and commit, s** | 0.53 (0.51 to 0.61) | **0.29** (0.26 to 0.30) | 2.44 (2.40 to 2.49) | **1.35** (1.18 to 1.44) |
| The harness's `compute_digest`, s | 0.25 | 0.24 | 0.60 | 0.86 |
| Waiting for reads or decoding, s | 0.26 | 0.02 | 1.74 | 0.36 |
| Requests to the site, s | 0.01 | 0.01 | 0.02 | 0.02 |
| Agent's CPU for a segment, with the harness, ms | 5.4 | 3.2 | 7.2 | 12.3 |
| Site's CPU for a segment, ms | 89 (78 to 257) | 58 (56 to 60) | 91 (88 to 190) | 55 (53 to 57) |
| Site's disk writes for a segment, MB | 42.6 | 2.5 | 42.6 | 2.5 |
| Agent's disk reads for a segment, MB | 0 | 0 | 8.2 | 0 |

At 250, `compute_digest` also waits for a core. That disk read 1.7 GB/s; a slower one costs only the old design. Requests and catalog
writes are under 4% of a pull, so batches were left as they are.

The next figures are single runs on 3 cores of a machine at a load average of 40 to 90, with all nodes on those cores.

| Pull, s | Decoded files | Now |
|---|---|---|
| 95, an ordinary user | 1.42 | 0.24 |
| 95, without the site's memory | | 0.83 |
| 250 at 4.2 a second, without the site's memory | 3.50 | 1.80 |
| 750 | Not run: 30 GB | **4.57**, of which the harness 2.24 |
| 150, four agents at once | 1.44 | **2.14** |
| 150 of `crop_float32_normalized` | 0.73 | **1.35** |

**The last two rows are the price.** A privileged agent whose whole pull stayed in the page cache was faster than one that decodes
a third of it. The old design could use twice the memory, because the kernel can reclaim it. Payloads that barely shrink, such as
`crop_float32_augmented`, were not run, and will lose more.

**Each change by itself.** Without the site's memory, a segment of a pull takes 15.2 ms on one thread, 7.1 ms with four segments read
ahead, and 7.8 ms with those but no reused buffers. Eight give 6.7 ms, and were not kept, because they compete with the first segment.

| Medians of three runs, busy machine | Before | Now |
|---|---|---|
| 30 random segments of 40 MB, s | 0.19 | 0.13 |
| 600 random segments of 10 kB, s | 0.087 (0.066 to 0.089) | 0.094 (0.077 to 0.112) |
| 300 `crop_int16` segments of 400 kB, s | 0.092 | **0.117**, and 7.3 ms of the site's CPU each instead of 10.0 |

| ms for 1 / 24 segments of `crop_int16`, busy machine | Before | From the site's memory | From the stored file |
|---|---|---|---|
| `pull` | 10 / 127 | 10 / 71 | 24 / 177 |
| `pull` over HTTPS, which now gets the stored file | 125 / 3,296 | 53 / 1,100 | 34 / 841 |
| `sample_segments` | 9 / 100 | 5 / 52 | 19 / 241, and 455 without threads |
| `replayhub pull` | 611 / 1,501 | 585 / 1,304 | 568 / 1,242 |
| `curl` | 97 / 1,450 | 79 / 1,375 | 83 / 1,641 |

## Wrong guesses and traps

- **The first comparison** ([compression.md](compression.md#decoding-at-the-site-or-in-each-agent)) charged an agent 42 ms, of which 30
  were page faults, and the site's design 2 ms, which only root gets.
- **`MADV_COLLAPSE` fails with `EINVAL`** unless the mapping is aligned, and Linux aligns a memfd's only if `shmem_enabled` allows huge pages.
- **A stream and a single pass may decode one forged frame differently**, if a match lies beyond the frame's window. That was reasoned,
  not reproduced. An agent therefore checks the ID itself unless one window spans the segment, as it does up to 128 MiB.
- **A mapped compressed file could change between its hash and its decoding**, so the agent copies it.
