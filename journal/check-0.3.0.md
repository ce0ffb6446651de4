# Independent check of 0.3.0

**Problem.** Compression changes every stored byte, and the fault tests published only random bytes of 10 kB, which stay raw.
A model that wrote none of the code checked commits `c502559` to `6ce4aff` on real processes. Three cores were saturated, so
no time below is a benchmark.

## Histories under faults

Clients recorded their calls and results, and the checks of `tests/faults/checker.py` compared them with P1 to P5. Payloads
range from all zeros to random bytes, and include some that shrink by about the required 10%.

    python -m tests.faults --seed SEED --duration SECONDS --max-segment-bytes BYTES [--storage-cap]

| Seed | Commit | Seconds | Largest size | Caps | Faults | Saves | Deliveries | Violations |
|---|---|---|---|---|---|---|---|---|
| 101 | `c502559` | 300 | 40 MB | No | 13 | 878 | 3,972 | 0 |
| 102 | `c502559` | 150 | 300 kB | Yes | 12 | 848 | 4,810 | 0 |
| 103 | `ce869a0` | 330 | 40 MB | No | 35 | 1,498 | 7,238 | 0 |
| 104 | `6ce4aff` | 240 | 300 kB | Yes | 36 | 1,571 | 8,358 | 0 |
| 105 | `6ce4aff` | 330 | 40 MB | No | 31 | 1,322 | 6,264 | 0 |

A second checker, with its own encoder and with network namespaces, ran three times on the same kinds of payload: 156 faults,
4,325 segments and 23,893 deliveries. It detected all 14 corruptions of its self-test. It was written for 0.2.0, and two of its rules fired:

- 69 own segments were delivered. Under the new rule, which requires that after a load or a restart without a commit, one remained.
  Its timing fits a publication through an `Agent` that had just been replaced. With that race removed, the next two runs had none.
- The live bytes exceeded the caps' limit. It had counted decoded bytes; the stored ones were at 100.8% of the limit.

## Faults found

Neither checker found these. Each came from following the manual in an unusual state.

| Fault | Cause | State |
|---|---|---|
| `pull()` never returned while one segment was unobtainable, as behind a cut link or on a full disk. | The retry at the end of each request counted as progress of the search. | Fixed |
| The runbook's restore of a lost segment did nothing if the backup was decoded and the replica had been compressed. | Repair looked only for a file of its row's size. | Fixed |
| With `download_rate_limit` at 2 MB/s, 24.9 MB crossed the link in 10 s. At 1 kB/s, 2.5 MB did in a few seconds. | Receive buffers fill before the limit applies. The counter was right: 43.5 MB, for 43.6 on the link. | Open: BU1 |

## What held

| Tried | Result |
|---|---|
| 1 GB of zeros | Stored in 31 kB, delivered, and decoded by `zstd`. The site took the hubs' decoding for a stall and tried three hubs, each of which peaked at 500 MB. 24 segments of 40 MB of zeros caused no second attempt. |
| 300 aborted decoded downloads of 40 MB | A hub kept 69 descriptors, and grew from 141 to 192 MB. After 32 more downloads, 16 at a time, it had 323 MB, also a minute later. A client's fifth concurrent download gets 429. |
| curl with ranges, `--compressed` and `?form=stored` | The right bytes |
| A drain, `hub import`, and the loss of all replicas while sites cache them | Two intact copies, and unchanged totals |
| A 100 MB cache, and 400 MB for a waiting agent | Each segment was downloaded once. If the agent had not pulled since the site's start, 16 of 20 were downloaded twice, and 17 of 20 for data that shrinks only by half. |
| Raw repeats of compressed segments, under caps | The replicas grew to 9.4 MB while the caps counted 5.8. The next 30 saves succeeded, after refusals and prunes. |
| An upgrade of a running 0.2.0 network with queued segments, prunes, caps and checkpoints | No loss, repeat or resurrection. The agents and three examples of 0.2.0 ran unchanged. With a dead hub, sites save, and hubs list after its removal. |
| 0.2.0 on a converted directory, also with `--rebuild` | It refuses, and deletes nothing. At a hub, it wrongly calls `node.json` damaged. |
| Random pulls with every option, skips, commits, loads, rewinds, prunes and site restarts, against a model | 6 seeds and 3,070 deliveries, without a difference |
| 50 kills of a process that checkpoints a `ReplayBuffer` directory | Every checkpoint loaded whole. |
| `Publisher` in six forks during a site's restart; exports of 11 unusual segments; 8 empty, invalid or missing `export_schemas`; invalid arguments | Right results, or a clear error |
| A hub returns during repair with 309 replicas | All surplus replicas were evicted. Afterwards, the links carried the bytes of 24 segments, other traffic included. |
| 12 kinds of malformed response; a blocked hub; a silent name server; symbolic links | No node exited. 25 connections for 120 s. All four commands worked. |
| Seven sets of episode flags; imports into 1, 3 and 16 environments; `remove_pruned` of 10 of 20,000 images | No sequence spanned episodes, and rows were sampled evenly. The removal needed 1.2% more memory. |

The proxy variables, the cache's free space and a killed `replayhub pull` were checked only by reading their new tests.

## Changes of existing tests since 0.2.0

Two checks had been lost, and are restored: that random seeds of the simulator detect the mutants R2 and R4, and that a
`ReplayDataset` with default options drops pruned rows. The other deleted tests covered mixed releases or per-hop compression,
or have replacements. These follow a changed promise:

- A learner gets its own uncommitted segments after a restart, so the expected failure GL5 is gone.
- A restored hub lists once it has read a majority. It may then list less than before its restore, and UP1 is a new exception to P5.
- The test of `numpy_loop.py` compares 10,000 sampled rows instead of the buffers' states.
