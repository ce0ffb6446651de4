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

## The slowest rounds

At full size, the slowest rounds with crops pull 140 to 270 cached segments: 2.9 s at the [peak](full-size-transfers.md), and 5.0 s at the
[growth target](growth-run.md).

### Roofline

Least milliseconds of one core for 40 MB. A busy machine takes 20 to 50% more.

| Step | `crop_int16` | `crop_float32_normalized` |
|---|---|---|
| Decode into a used buffer | 10, a third of it Huffman | 18, three quarters of it Huffman |
| Copy and hash the stored file, estimated from its size | 0.4 | 2.5 |
| The harness's read | 2 | 2 |
| New memory, if any: huge pages; from the hypervisor | 5; about 50 | The same |

| Pull | Cores | In the site's memory | Limit, s | With arrivals (60 ms each) and one save (0.2 s of CPU) |
|---|---|---|---|---|
| Peak, 210 of `crop_int16` | 3 | 100 | (110 x 10.4 + 210 x 2) / 3 = 0.52 | 0.62 |
| Peak, 210 of floats | 3 | 100 | 0.89 | 1.0 |
| Growth, 250 of `crop_int16` | 2 | 62 | 1.23 | 1.5 |
| Growth, a slow agent's 1,300 | 2 | 62 | 7.7 | 9.0 |

The agent already decoded in one pass into its destination, hashed only the stored file, and spent 2% on requests. **With equal sizes it was
near the limit:** 1.69 s for the third row, on a lightly loaded machine. The gap was in mixed sizes, which this benchmark had lacked.

### Changes

The pool reused a buffer only for a segment of nearly its size, and dropped it otherwise. With the peak's 6 to 100 MB, a pull allocated
1.6 to 2.5 GB, and clearing pages was its largest cost (23%). **The pool now hands out runs of pages from arenas,** which merge and split
for any size. A segment that outlives its pull keeps only its own pages.

Each change by itself, on 3 cores of a machine at a load average of 50 to 90. Times are medians of 7 or 8 interleaved pulls, and vary by 30%.

| Change | Pull | New memory, MB | Seconds |
|---|---|---|---|
| Arenas | 210 mixed | 2,490 to 390 | 1.87 to 1.38 |
| Segments in the site's memory take no decoding thread's turn | The same | 390 | 1.38 to 1.31, within the noise |
| Both, and stored files in the pool: 75,000 to 4,500 page faults | 110 mixed floats | 990 to 610 | 1.83 to 1.35 |
| Unused pages do not count against the idle limit | The same | 610 to 550 | 1.35 to 1.26, within the noise |
| Pages of 256 KiB. With 2 MiB, smaller segments went to `malloc`. | 150 of 3 MB | | 0.48 to 0.31; the old pool took 0.32 |
| No XXH3 hash of decoded bytes, which nothing read | | | 2 to 3 ms of a site's 63 for each segment |

All but the page size together: `python -m benchmarks.pulls --rate 16 --agents 3 --save`, three alternating runs on an otherwise idle machine of
32 cores. The five rows ran at once on separate cores, and shared the memory's bandwidth. Seconds of the pull, median (range).

| Further options | Before | Now | Limit |
|---|---|---|---|
| `--peak-sizes --segments 210 --memory-cache-size 4GB` | 1.82 (1.42 to 2.00) | **1.31** (1.30 to 1.46) | 0.6 |
| The same with `--payload crop_float32_normalized` | 2.18 (2.04 to 2.26) | **1.69** (1.63 to 1.90) | 1.0 |
| `--site-cores 2 --memory-cache-size 2.5GB` | 2.46 (2.13 to 2.56) | 2.19 (2.11 to 2.34) | 1.3 |
| The first row with 6 GB | 1.19 (1.17 to 1.53) | 1.14 (1.12 to 1.27) | 0.4 |
| The third row with 3.75 GB | 2.27 (2.07 to 2.36) | 2.07 (1.90 to 2.45) | 1.2 |

Only the first two gains exceed the noise. The save beside the first row's pull took 0.34 s instead of 0.28, because that pull now fills the cores.

### Not kept

| Option | Result |
|---|---|
| The best fit among whole buffers | It still allocated 980 MB of 1,620, and was no faster. |
| The site takes 3/4 of the spare memory | The last two rows: 6 to 13%. An idle host of 12 GiB would have 5 GB left for a learner's sudden allocation instead of 7. |
| No Huffman coding (level -1) | `crop_int16` decodes in 6.5 ms, but takes 0.086 of its raw size, over the limit of 0.07. Floats decode in **4 ms instead of 18**, for 8.6% more bytes. A burst of floats already needs about 300 MB/s of the 310 to 360 that a hub reaches. It would win behind relays. |
| Other levels, match lengths, hash sizes and job sizes | None that stayed under 0.07 decoded faster beyond the noise. |
| A sparser long-range search (`ldm_hash_rate_log=9`) | It encodes about 10 ms sooner, and stores up to 11% more of other payloads. |
| The `zstd` tool's decoder, version 1.5.4 | 11.6 and 17.8 ms: no faster. |
| Loading threads at nice 5 or 19; one or two fewer threads | No gain for the pull, or for a save beside it. |

### What stands in the way

- **Decoding and reading are 12 ms of a core for each segment at best, and 16 to 18 while other cores use the memory.** The growth target's 2 s leave
  13 ms for each of 270, so only idle processors of this speed could meet it. More cores or memory at a site would help; no parameter of the format does.
- **The consumer is serial.** At the peak its reads take 0.9 s of the 1.3, including its waits for a core, and the wait for decoding only 0.3.
- **Each pull touches 250 to 550 MB of new memory,** which costs 0.3 to 0.6 s of CPU where a hypervisor has taken it back. Keeping it between pulls
  would charge that memory to every idle agent.
- **The full-size runs were 1.6 to 2 times slower than the "Before" column.** Their records of single deliveries were not examined, so the shares of steal and of slower processors are unknown.

## Wrong guesses and traps

- **The first comparison** ([compression.md](compression.md#decoding-at-the-site-or-in-each-agent)) charged an agent 42 ms, of which 30
  were page faults, and the site's design 2 ms, which only root gets.
- **`MADV_COLLAPSE` fails with `EINVAL`** unless the mapping is aligned, and Linux aligns a memfd's only if `shmem_enabled` allows huge pages.
- **A stream and a single pass may decode one forged frame differently**, if a match lies beyond the frame's window. That was reasoned,
  not reproduced. An agent therefore checks the ID itself unless one window spans the segment, as it does up to 128 MiB.
- **A mapped compressed file could change between its hash and its decoding**, so the agent copies it.
