# zstd on the wire

**Replaced** by [compressing once](compression.md). Its code is in `experiments/wire_compression`.

**Problem.** 40 MB takes 10.6 s at 30 Mbit/s, and replay data repeats itself: most observations appear twice.

**Tried.** `python -m experiments.compression`: the production client and real hubs behind a rate limit without delay,
on a 32-core VM. Medians of three alternating runs with 40 MB segments. CPU is the client's, for both transfers.

| Mbit/s | Data | Upload ms, off / on | Download ms, off / on | CPU ms, off / on |
|---|---|---|---|---|
| 30 | Learner | 10,651 / **2,469** | 10,634 / **2,423** | 188 / 263 |
| 30 | Random | 10,666 / 10,666 | 10,650 / 10,650 | 188 / 169 |
| 100 | Learner | 3,214 / **645** | 3,196 / **612** | 176 / 289 |
| 100 | Random | 3,217 / 3,217 | 3,200 / 3,197 | 171 / 170 |
| 1,000 | Learner | 339 / 343; forced, 235 | 321 / 322; forced, 202 | |
| 1,000 | Random | 339 / 338 | 321 / 322 | |

Level 1 shrank a learner's segment 3.8 to 5.2 times at over 300 MB/s. Level 3 reached 5.1 to 6.2 times at 160 to
230 MB/s. The learner's volumes are synthetic, so real scans may compress less.

**Choice.** Level 1, in `transport/compression.py`, when the link's latest large transfers all ran below 40 MB/s and a
32 KiB sample shrinks by a fifth. The first transfer is never compressed. At 1 Gbit/s zstd would save about 110 ms, but
would cost a hub over 2 CPU s/GB on top of the 1.2 that serving takes, so it stays off.

**Wrong guess.** The first version never compressed an upload. It measured only bodies that were read to their end, and
the HTTP client stops reading at the `Content-Length`.

**Limits.** A resumed download is not compressed, because a range refers to the encoded bytes. Data that shrinks more
than about tenfold can keep a fast link classed as slow; it then travels at zstd's speed.
