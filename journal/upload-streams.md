# Several streams for one upload

**Problem.** On the network of [Performance](../docs/performance.md), a save took 1.2 s at p50 where 1 Gbit/s needs 0.32 s.

## Where the time went

`experiments.upload_route.trace`, in milliseconds after the agent's call, at p50. Downloads were not paced yet. In the
40-site run, two thirds of the saves were striped.

| Stage ends | 6 sites, 53 saves | 40 sites, 141 saves |
|---|---|---|
| The first hub has the request | 53 | 107 |
| The first hub has all bytes | 824 | 772 |
| The second hub has synced them | 1,061 | 1,524 |
| The add is on two hubs | 1,146 | 1,658 |
| The agent hears "saved" | 1,206 | 1,702 |
| *A plain transfer to the first hub* | *631* | *831* |

The two transfers take almost 90% of the time. The add's own round trip takes 75 to 100 ms, which did not justify a
change to R4. The second hub has the request 40 ms after the first, so the chain's granularity costs little. With 40
sites the second copy competes with downloads for the first hub's link, which a nearer second hub would not change.

## The idle links

`python -m benchmarks.rounds.links`: seconds for 40 MB to each receiver, as the median of 5 or 7, on new connections.

| Path | 1 stream | 2 | 4 | 8 |
|---|---|---|---|---|
| Site to hub, 20 ms | 0.81 | 0.55 | 0.43 | |
| Site to two hubs, 20 ms | 0.79 | | | |
| Site to hub, 70 ms | 1.23 | | | |
| Hub to hub, 60 ms | 0.77 | 0.68 | 0.54 | 0.53 |
| Hub to five hubs | 1.23 | | | |
| Hub to seven sites, for four hubs | 0.87, 0.94, 1.33, 1.51 | | | |

Host pairs differ: on a reused connection, three sites took 0.35, 0.77 and 1.24 s. Parts of 1 to 4 MB with an
acknowledgement each, as in a multipart upload, were no faster than eight long streams on four of five paths.

## Tried

`experiments.upload_route.striped` deals blocks of 512 kB to its streams. Within each run, the segment's ID chose the
design, so all met the same load. Mean seconds per save, of 10 to 52 saves in each cell.

| Run | **1 stream** | 4 pooled | 8 pooled | 4 new | 8 new | 8 opened in advance | `two_hubs` |
|---|---|---|---|---|---|---|---|
| 6 sites | 1.50 | 1.35 | 1.45 | | | | |
| 6 sites | 1.31 | 1.45 | 1.53 | | | | |
| 6 sites | 1.30 | | | 1.10 | 1.28 | 1.19 | |
| 40 sites | 2.10 | | | 1.84 | | 2.06 | |
| 40 sites | 2.25 | | | 1.79 | | | 1.48 |
| 40 sites, [downloads paced](download-scheduling.md) | **1.44** | | | 1.54 | | | 1.29 |

The last run lacked one site and 15% of the saves, because its host was still in the previous run. That previous run is
omitted: a bug in the variant failed every chained copy. Opening in advance was a prototype, and is not kept.

**Wrong guess.** The idle probe promised 30 to 45%. Three things took it away.

- A pooled connection keeps its BBR estimate. `ss -ti` showed stripes that began at 5 MB/s and had at most doubled a
  second later. The slowest stripe decides.
- New connections lose a SYN now and then, which costs 1 s. Two of the four slowest saves in the last run began so.
- Under load, four streams mostly won a larger share of a full link. Pacing the downloads gives that to one stream.

**Choice.** One stream. Sending both copies from the site was fastest here, because these hubs have only about twice a
site's bandwidth. It doubles the traffic on a hospital's uplink, and its lower bound of 0.64 s is twice the chain's, so
the chain stays. Reconsider it where hubs' links are the narrow ones.
