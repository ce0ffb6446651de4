# The upload route

**Problem.** Two hubs need each segment. The site's link is the narrowest, and a segment's homes are usually distant.

**Tried.** 6 hubs, 6 sites, 24 agents and 3,000 rounds an hour on the network of
[Performance](../docs/performance.md). Two alternating runs, 63 rounds in all. Turnaround in milliseconds.

| Route | Module in `experiments.upload_route` | p50 of each run | Maximum |
|---|---|---|---|
| **Chain through the nearest hub** | | 757, 821 | 1,389 |
| Chain through the first home | `home_first` | 923, 949 | 1,375 |
| From the site to two hubs at once | `two_hubs` | 949, 970 | 1,662 |

To run one, set `PYTHONPATH=.:experiments/variants` and `REPLAYHUB_VARIANT` to its full module name on every host.

**Choice.** The chain through the nearest hub. It costs a third transfer between hubs when that hub is not a home,
which `home_first` saves. With 40 sites, where hubs are short of CPU, that might reverse the order; it was not measured.

**Against the baseline**, in three alternating runs with the same TCP buffers and 80 rounds each:

| | p50 of each run | Maximum | Slowest complete pull |
|---|---|---|---|
| Baseline | 1,023, 1,073, 1,151 | 1,952 | 1,986 |
| `e7b731b` | 795, 810, 829 | 1,692 | 1,081 |

## Hedging

The baseline hedged after 1.5 times the usual duration, and assumed 50 MB/s at first, so a slow link started with three
copies. An attempt now has a deadline that its progress extends (`node/progress.py`).

**Wrong guess.** A failed sync was also taken as a reason to hedge. On a saturated link, syncs with good hubs time out,
and at 4 Mbit/s a site saved nothing in 500 s. The simulated link, which had no syncs, had passed. A failed sync now
counts only before the first throughput sample, and a hedge stops when an earlier attempt recovers. In a second run the
upload had one stream after 70 s, with a third of its bytes retransmitted, and was unfinished when the run was stopped
at 147 s.

### Remembering a slow hub

A hub with a slow disk answers syncs, so each upload tried it first. A hub that loses a hedge now ranks last for 10 s,
doubling up to 160 s. A hedge goes to the nearest standby and names the slow hub. In a trace, two hedges then chose the
same slow home for their second copy as the first attempt had, so a hedge now avoids that peer too.

**No gain is shown.** No run compared these changes with the old code on the same machines. With a slow disk, the slowest
save took 6.0 s with 6 sites (3.1 s before, on other machines), and 5.0, 6.8 and 7.4 s in three runs with 40 (7.1 s before).

The traces show two causes. A slow disk accepts bytes in bursts, and a burst cancels the hedge as redundant,
which cost 1.8 and 2.4 s. And a hedge waits for three times the usual duration, which is long on a loaded link.
[Probes](upload-hedging.md) later removed both, and replaced demotion.

## Slow links

**Method.** Six hubs, a router and a site in network namespaces of one busy machine, with the buffers of `deploy/sysctl/`.
The router has `tc tbf rate 4mbit` in each direction and adds no other delay. The site has six 40 MB segments to
prefetch. One run for each cell: seconds until all uploads are saved, where each needs 80 s in theory.

| Uploads | MTU | Router queue | Congestion control | Before | After |
|---|---|---|---|---|---|
| 1 | 1,500 | 0.2 s | BBR | 210 | 85 |
| 1 | 1,500 | 2 s | Reno | 100 | 100 |
| 1 | 60,000 | 0.2 s | BBR | 81 | Not run |
| 1 | 60,000 | 5 s | BBR | 166 | 97 |
| 4 | 1,500 | 2 s | BBR | 350 | 339 |
| 4 | 60,000 | 5 s | BBR | **Unfinished at 420**, 11 retries | 351, 1 retry |

There were three causes.

- **The inactivity timeout saw only writes to the socket.** Behind a long queue a send buffer held up to 16 MB, so an
  upload that was progressing timed out, and its closed socket kept sending beside the retry. The timeout now allows for
  buffered bytes at 50 kB/s, and `TCP_USER_TIMEOUT` detects a dead link. Alone, this gave 137 s in the fourth row, but
  that is variation: only the last row had timeouts, and no change was tried alone there.
- **Prefetch slowed the upload**, to about 0.11 MB/s in the first row, presumably by delaying its acknowledgements. It is
  now suspended while an upload has run for more than 5 s. It closes its connections, because a hub would otherwise fill
  the 16 MiB receive buffer, and later resumes at its offset. With the old timeout, the fourth row took 94 s.
- **Failed syncs still started hedges** before the first throughput sample. With only the other two changes, the fifth
  row had 12 streams and took 377 s. A failed sync now counts only after 5 s of silence, and if the next hub still answers.

Three faults remained. Beside a pull, the first row took 237 s. Behind the 5 s queue the site had about 200 connections,
probably from pings. The timeout could reach 450 s. Now a slow download for a pull waits for the uploads of its round,
pings do not overlap while a slow transfer progresses, and the timeout assumes a quarter of the measured rate.

They were measured together, on separate machines at 4 Mbit/s and 20 ms, with one save beside one pull. The first four
runs alternated. The 5 s queue was not repeated.

| | Save, seconds | Pull, seconds | Peak connections |
|---|---|---|---|
| Before | 109, 100 | 97, 85 | 44, 89 |
| After | **192**, 92, 92, 81 | 124, 171 (first two runs) | 69, 58, 58, 37 |

In the 192 s run the upload was given up as silent and restarted, which is [fixed](upload-hedging.md#slow-links).

**Open.** Fewer pings did not clearly reduce the connections here. A link's first upload, and a retry, still get the 450 s timeout.
