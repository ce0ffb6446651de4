# Compress once

**Problem.** At a peak the hubs' links are full ([peak-benchmark.md](peak-benchmark.md)). [Compression on each hop](wire-compression.md)
began only on links that it had measured as slow, missed the repeat of `observation` in `next_observation`, and left hubs' disks raw.
In the runs below it still sent 0.68 to 0.70 of the raw bytes of crops that shrink 16 times.

## The stored file

| Question | Options | Choice and reason |
|---|---|---|
| Name | `ID.zst` beside `ID`; one name, with the form in the first four bytes | One name. A rename replaces either form, so no disk has two, and the code of prunes, evictions and quarantines did not change. |
| Check without decoding | zstd's own checksum; a hash in the catalog; a hash in the file | In the file, covering the ID. zstd's needs decoding, and two hubs may hold different files of one ID. |
| Its position | A trailer, which allows streaming; a preamble | A preamble. A hub that is still filling its cache knows the `ETag` at once, and schemas read the header without zstd. |
| Upload | While compressing, with an unknown length; afterwards | Afterwards. Reservations, hedging and later ranges all need the size. Compression itself overlaps the arrival. |
| Outbox | Compressed; raw | Raw. `publish` does not wait for zstd, and the file moves into the cache as before. A retry from the queue compresses again. |
| Caps | The first add's size; the largest among a segment's adds | The largest. "First" depends on the order in which a hub received them. |

A hub decodes a file only once it is complete, four at a time, so no slow sender can hold a window of 128 MiB.

**What the checksum does not cover.** A hub that lies can give a peer a repair that matches its checksum and does not decode. The
first site that reads it reports it, and the peer then decodes and replaces it. Decoding every repair would cost about 27 ms for
each 2.5 MB.

**Not guarded.** 0.2.0 refuses a database of format 4. If an operator deletes that database and then starts 0.2.0, it quarantines the
compressed files. The changelog says that there is no downgrade.

## The codec

`python -m experiments.stored_compression`, on one core of a busy machine: the least CPU milliseconds of five, for 40 MB.

| Payload | Sample says | zstd: ratio | Encode / decode | Row-aware: ratio | Encode / decode |
|---|---|---|---|---|---|
| `crop_uint8` | compress | 15.7 | 72 / 17 | 19.7 | 105 / 55 |
| `crop_int16` | compress | 15.7 | 70 / 15 | 22.6 | 89 / 49 |
| `crop_float32` | compress | 10.8 | 69 / 12 | 12.6 | 88 / 36 |
| `crop_uint8_history` | compress | 34.0 | 60 / 9 | 51.7 | 80 / 33 |
| `crop_int16_history` | compress | 35.6 | 66 / 10 | 53.8 | 85 / 34 |
| `crop_float32_history` | compress | 10.4 | 87 / 28 | 31.8 | 94 / 51 |
| `crop_45_history` | compress | 67.2 | 37 / 7 | 74.1 | 56 / 15 |
| `crop_int16_multiscale` | compress | 8.8 | 77 / 16 | 11.3 | 111 / 48 |
| `crop_int16_sampled` | compress | 2.4 | 165 / 40 | 3.6 | 200 / 129 |
| `crop_float32_normalized` | compress | 2.6 | 95 / 25 | 2.9 | 142 / 40 |
| `crop_float32_augmented` | compress | 1.2 | 163 / 47 | 1.4 | 161 / 65 |
| `embedding` | compress | 2.5 | 92 / 26 | 2.8 | 119 / 35 |
| `state_vector` | compress | 1.8 | 110 / 32 | 2.0 | 199 / 55 |
| `random` | raw | 1.0 | 115 / 7 | 1.0 | 104 / 19 |

**One zstd frame won.** The row-aware codec stores 9 to 34% less on most payloads, and 67% less on one. But every site decodes every
segment, and it does that 1.3 to 3.7 times slower. After zstd the links are 11% busy in a burst, while sites wait for their cores and
disks. It would also be a format of 400 lines that only this program reads. It might win for normalized floats on 100 Mbit/s,
where it saves only 10%.

Levels 2 and 3 gave 15.5 and 14.9 against 15.9 on `crop_int16`, and level -1 gave 11.6. Other long-range parameters changed it by under 2%.

**Reused contexts.** Most of the decoding time was page faults in a new window. With `zstandard`'s reusable contexts, decoding took
15 ms instead of 38, and encoding 52 instead of 77 (another run than the table's). `pyzstd` has none, so it was replaced.

## Who decides that a segment does not shrink

The first version sampled at the site, which must wait for the second large column, in the middle of the stream. That made a save of
40 MB of random bytes on loopback take 216 ms instead of 159 (medians of three runs). The agent has all rows, so it now samples, in
0.1 to 0.4 ms. A publisher that says nothing, such as `curl`, gets a full attempt.

Milliseconds from `publish` until saved, for random bytes on an idle 32-core machine with three hubs on loopback. The three networks
ran side by side, and took turns in random order for each save. Cells are the medians of three runs, of 120 saves each (40 MB: 25).

| Segment | 0.2.0 | Now, without the [egress record](export-control.md) | Now |
|---|---|---|---|
| 10 kB | 33.1, 46.0, 35.6 | 34.2, 47.4, 37.1 | 35.8, 48.2, 39.0 |
| 100 kB | 31.2, 42.2, 36.1 | 31.6, 42.5, 38.3 | 35.6, 44.4, 39.5 |
| 400 kB | 34.9, 38.7, 36.5 | 35.7, 39.6, 37.9 | 37.8, 41.1, 40.1 |
| 40 MB | 144, 137, 149 | 158, 141, 144 | 155, 143, 143 |

By the median run, compression and all other changes cost 1 to 3%. **The egress record's sync adds about 2 ms more, which makes it
8 to 9% for small segments**, and 4% for 40 MB. Separate runs of each release had drifted by more than that difference.

Under load it is the same. With `--profile small --sites 9 --duration 25s`, in three alternating pairs, turnaround at p50 was 73, 79 and
71 ms against 0.2.0's 66, 72 and 64, and at p99 3.3, 1.1 and 1.4 s against 3.3, 0.8 and 0.9. **So the target of 5% is missed.** Two attempts to
separate the egress record under that load, and to try a preallocated record file, drowned in other tenants' noise: equal code gave 61 to 102 ms.

On loopback, which has no link to relieve, compression loses: a save of `crop_int16` takes about 250 ms instead of 140, and one of
normalized floats 280.

## Decoding at the site, or in each agent

| Payload | Decoded by | Site, CPU ms | Each agent, CPU ms | MB written |
|---|---|---|---|---|
| `crop_int16` | The site | 85 | 2 | 40 |
| `crop_int16` | Each agent | 9 | 42 | 2.6 |
| `crop_float32_normalized` | The site | 124 | 2 | 40 |
| `crop_float32_normalized` | Each agent | 30 | 67 | 15.7 |

The site's CPU is less from three agents on, and it is spent before the round ends. A peak's mean pull has 95 segments, which an
agent would decode for 4 s. So the site decodes. The agent's side was measured only in this experiment, not in a network. The price is
the site's disk: 2.9 TB a day today, and 14 TB at the growth target. It was the cause of the longest rounds (see below), and [was replaced](decoding-agents.md).

## One machine, with limited links

`python -m benchmarks.rounds local --seed 311` on an idle 32-core machine, without delay or loss. One run each; seconds, p50 / p99.

| Run | 0.2.0 | Now | Its bound |
|---|---|---|---|
| `peak --scale 0.1`, `crop_int16` | 0.73 / 2.96 | 0.41 / **3.73** | 0.02 / 0.08 |
| `peak --scale 0.1`, `crop_float32_normalized` | 10.1 / 41.5 | 0.56 / 3.37 | 0.12 / 0.51 |
| `hospital --duration 60s`, `crop_int16` | 0.86 / 13.7 | 0.40 / 8.18 | 0.02 / 0.21 |
| The same with the data in tmpfs; seeds 311 to 313 | | 0.54 / 1.00, 0.31 / 1.02, 0.35 / 0.88 | 0.02 to 0.04 / 0.21 |

In the first row, the p99 is worse than 0.2.0's, whose own compression was active on these slow links. No new run waited for a segment
to reach its site; the slow rounds waited for saves and reads. All nodes share one disk here, and for `hospital` the tail vanishes in
tmpfs, so the cause is probably the writeback of every site's decoded files. The site at 100 Mbit/s had eleven rounds of 0.44 to 0.51 s
and one of 5.2 s, against 0.85 to 13.7 s. `hospital`'s target, twice the bound, is missed even in tmpfs.

## Full size

**The question for separate machines.** One machine cannot give 46 nodes their own cores at full size, and its links have no delay.
At a full-size `peak` with a hub killed, how close does compression alone bring the turnaround to its bound, what is then the
bottleneck, and do random bytes pay for it? The smallest cluster that answers this is the profile's own.

6 hubs of 8 cores and 40 sites of 3, on virtual machines with tunnelled links, BBR, an MTU of 60,000 and `deploy/sysctl/`. Hubs were
limited to 3.4 Gbit/s. `--profile peak --topology-seed 101`, no relays. Each row is **one run** of about 190 rounds, in this order, so
its p99 is the second slowest round. Seconds, p50 / p99; a round over 120 s is infinite. All runs took 139 core-hours.

| Release | Payload | Seed | Turnaround | Saved | Unfinished | Bound |
|---|---|---|---|---|---|---|
| Compression alone † | `crop_int16` | 101 | 2.62 / 9.65 | 0.86 / 2.8 | 0 | 0.15 / 0.21 |
| 0.2.0 † | `crop_int16` | 101 | 34.8 / 81 | 1.38 / 4.5 | 0 | 4.6 / 30 |
| **With XXH3** | `crop_int16` | 201 | **1.10 / 3.75** | 0.73 / 2.3 | 0 | 0.15 / 0.21 |
| **With XXH3** | `crop_float32_normalized` | 201 | **1.95 / 6.14** | 1.65 / 5.0 | 0 | 0.26 / 0.63 |
| **With XXH3** | `random` | 201 | **63 / inf** | 1.59 / 4.4 | 3 | 6.8 / 31 |
| 0.2.0 | `random` | 201 | 106 / inf | 1.80 / 8.4 | 75 | 6.8 / 31 |
| 0.2.0 | `crop_int16` | 201 | 81 / inf | 1.68 / 7.3 | 16 | 6.8 / 31 |
| 0.2.0 | `crop_float32_normalized` | 201 | inf / inf | 1.92 / 12 | 99 | 6.8 / 31 |
| **With XXH3**, traced | `crop_int16` | 202 | **1.00 / 5.08** | 0.75 / 2.7 | 0 | 0.15 / 0.20 |
| **With XXH3**, traced | `crop_int16` | 203 | **1.20 / 4.54** | 0.79 / 1.9 | 0 | 0.15 / 0.21 |

† The benchmark's agents hashed with BLAKE3 too, and the machines were new. So the step from 2.62 to 1.10 is not the product's alone.

The targets are 0.5 / 1.5 s for `crop_int16`, and 0.8 / 2.5 s for normalized floats. **Both are missed.** No run reported a wrong or
repeated delivery. In two runs of 0.2.0, some pulls timed out. With random bytes, this schedule asks for more than the hubs can send, and
either release's hubs sent only 230 to 300 of their 425 MB/s in the bursts. Its difference rests on one pair of runs, and the new
prefetch order may explain it. The shared network may also have slowed during the hour, which would disadvantage 0.2.0's later runs.

Hubs' replicas took 0.063 of the raw bytes of `crop_int16`. Sites received 0.063, and sent 0.069, by their interface counters. For normalized
floats it was 0.39.

### Where the time goes: `crop_int16`

The three runs with XXH3 together, 588 rounds: **1.11 s at p50 and 5.06 s at p99**, against a bound of 0.15 and 0.21. That bound counts only
links and round trips. Reading each byte of a pull once, at 2 ms for a segment, would take 0.2 s for the mean pull and 0.4 s for the largest.

| figure | count | p50 | p99 | max | bound p50 | bound p99 |
|---|---|---|---|---|---|---|
| queued at its site | 682 | 0.236 | 1.49 | 18.1 |  |  |
| saved | 682 | 0.757 | 2.22 | 20.2 | 0.150 | 0.211 |
| then at half of the sites | 682 | 0.265 | 0.710 | 0.923 | 0.050 | 0.133 |
| then at 90% | 682 | 0.465 | 1.30 | 1.54 | 0.050 | 0.133 |
| then at the last | 682 | 0.744 | 10.0 | 12.7 | 0.050 | 0.133 |
| then listed at a site | 1364 | 0.128 | 1.98 | 3.27 |  |  |

| nodes | phase | with work % | sending or receiving % | computing % | on disk % | waiting for a core % | waiting for a full hub link % | waiting for a failed node % | other waiting % | out MB/s | in MB/s | node cores | agent cores |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| hubs | steady | 61 | 6 | 18 | 3 | 0 | 0 | 0 | 80 | 15.0 | 2.21 | 0.217 | 0.000 |
| hubs | burst | 96 | 11 | 22 | 2 | 1 | 0 | 0 | 76 | 45.2 | 6.45 | 0.398 | 0.000 |
| hubs | hub_loss | 96 | 12 | 22 | 2 | 1 | 0 | 0 | 75 | 48.2 | 6.26 | 0.405 | 0.000 |
| sites | steady | 20 | 8 | 13 | 21 | 5 | 0 | 0 | 62 | 0.057 | 1.97 | 0.193 | 0.004 |
| sites | burst | 47 | 11 | 15 | 35 | 7 | 0 | 0 | 47 | 0.167 | 5.95 | 0.535 | 0.033 |
| sites | hub_loss | 47 | 10 | 16 | 33 | 7 | 0 | 8 | 39 | 0.158 | 5.71 | 0.529 | 0.062 |

| seed | site | Mbit/s | home hub | its sites | times last | tail seconds | sending or receiving % | computing % | on disk % | waiting for a core % | waiting for a full hub link % | waiting for a failed node % | other waiting % |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 201 | site-11 | 1000 | hub-2 | 9 | 57 | 31.6 | 4 | 6 | 94 | 1 | 0 | 0 | 4 |
| 202 | site-39 | 2500 | hub-6 | 3 | 51 | 24.8 | 4 | 24 | 51 | 15 | 0 | 0 | 19 |
| 203 | site-39 | 2500 | hub-6 | 3 | 51 | 16.3 | 4 | 19 | 58 | 11 | 0 | 0 | 21 |
| 203 | site-35 | 2500 | hub-5 | 4 | 38 | 12.5 | 6 | 29 | 47 | 18 | 0 | 0 | 18 |
| 202 | site-24 | 1000 | hub-3 | 8 | 37 | 14.8 | 7 | 17 | 48 | 17 | 0 | 0 | 25 |

**The network no longer limits a round.** In all 588, the site had every required segment before the round ended. Two parts remain, traced with
`experiments.stored_compression.trace` (seed 202):

| Median save, ms from `publish` | Ends at | | Each pulled segment, ms | Mean | Median |
|---|---|---|---|---|---|
| Arrival at the site | 197 | | `LocateSegment`, for P5 | 4.8 | 2.7 |
| Compression | 295 | | XXH3 | 3.3 | 2.1 |
| The first hub has the file | 421 | | The benchmark's own read | 2.4 | 1.9 |
| The second hub has it | 551 | | Map and lock | 0.7 | 0.3 |
| It has decoded and synced it | 639 | | | | |
| The add, and the replies | 753 | | | | |

The stamps come from three machines' clocks, which agree within tens of milliseconds.

**Why the last were last: their disks.** A site writes 90 MB/s of decoded segments in a burst. In two of six runs, one site's disk stalled
(94% of its tail on disk), and `publish` there waited 16 and 18 s.

### What was tried next

- **XXH3 in the agent** (kept). Its BLAKE3 pass took 14.5 ms of CPU for each segment, to find damage since the site's own check. The site now
  computes XXH3 in the pass that checks the ID, and the agent needs 2.2 ms.
- **Starting each cached file's writeback at once** (`early_writeback.py`, not kept). Its first run had no long stall, and I nearly adopted it.
  On three equal seeds, p99 was 33.3, 4.27 and 4.42 s with it, against 3.75, 5.08 and 4.54 without.

### What stands in the way, largest first

1. A pull makes one request for each segment: 43% of its time. A prune counter in shared memory would keep P5 without it.
2. Saves spend 0.25 s on two hops, for bytes that take 0.02 s on a site's link, and 0.09 s on the add's round trip. Warm connections and ranges
   address the first.
3. Decoded writes compete with the outbox for the disk. Prefetch could yield to a slow sync, or a backlog could stay compressed until an
   agent needs it. Relays need the stored file at sites anyway.
4. An upload's deadline ignores the hubs' decoding, so 1 GB of zeros was sent to three hubs. For crops, 2 of about 460 uploads were repeated.
5. The second hub decodes for 80 ms after the last byte, and compression ends 100 ms after the arrival.
