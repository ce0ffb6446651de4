# The write path

**Problem.** A 40 MB save on loopback took about 275 ms. Three parallel durable writes take 33 to 52 ms on a newly
started machine. Later, buffered writes take 180 to 200 ms and direct ones 57 to 88 ms, probably because these virtual
machines return free memory to their host.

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
  10% slower. Alignment is still in place, and should be removed unless it wins on physical machines.
- Overlapping the site's fsync did nothing for 1 kB segments: 30 ms before and after on the 32-core machine.

**Choice.** Buffered writes, and a pipeline from the agent to the second hub. On one machine `publish` now returns
later, because the whole pipeline runs beside it. Larger chunks gained most, which points at thread wake-ups as the
remaining cost. The loser runs with:

```sh
PYTHONPATH=.:experiments/variants REPLAYHUB_VARIANT=experiments.write_path.direct python -m benchmarks.rounds.idle
```
