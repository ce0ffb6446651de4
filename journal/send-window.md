# The send window

**Problem.** Nodes download in ranges, but [the scheduler](download-scheduling.md) took each request for a whole download. It
had no priorities and no quick refusal, and paced at a rate that started from 25 MB/s. At a full-size peak, hubs sent 230 to
300 MB/s on links of 425 while sites waited.

## Design

| Rule | Reason |
|---|---|
| A turn starts while the unacknowledged bytes fit in a window. `TCP_INFO` reports them. | Granian reports no progress. A window follows the link at once, and a rate must be estimated. |
| Weighted fair queueing, by client and priority | Strict priority would let one false claim starve all others. |
| A refused flow keeps its position. | Otherwise a low weight is never due within 0.35 s. |
| The window shrinks only while pings to all of three peers are late. | Slow acknowledgements cannot tell a full link from slow clients. |
| It holds at least a round trip plus 20 ms at the highest recent rate. | Late pings with another cause then cannot start a downward spiral. |
| A relay keeps 120 ms instead of 20. | Its full downlink delays its pings. In the tests' model, 20 ms left 19% of its uplink unused. |
| A response counts with at most what it delivers in 0.5 s, and a client with a third of the window. | Slow readers must leave room. |
| Uploads pause streams, but no ranges, for at most a fifth of the time. | The window does not protect the event loop. |

## Figures

`unshare --net python -m experiments.send_window`: one hub on 2 cores behind `tc tbf` at 200 MB/s, BBR, 20 sites with 6 ranges
each, and saves of 20 MB, whose second copy is one stream. Cells give the range of three alternating runs of 7 s. **The
kernel has no netem, so round trips are near zero.** The former controller's loss at 10 to 60 ms is therefore not reproduced.
The machine was shared, and the last series lost 45% of its cores to steal. Compare within a series.

| Series | Design | Link used, first second | Later | Save p50, s |
|---|---|---|---|---|
| Unlimited publisher, 0.12 to 0.24 s when idle | Rate controller (2c92436) | 90-100% | 87-99% | 0.18-0.30 |
| | **Window** | 97-100% | 92-100% | 0.34-0.66 |
| | `without_probes` | 97-99% | 95-100% | 0.35-0.47 |
| | `unlimited` | 94-100% | 100% | 8.4-13.5 |
| The same, and 4 sites read slowly | Rate controller | 88-91% | 95-99% | 0.22-0.36 |
| | **Window** | 95-100% | 92-97% | 0.30-0.36 |
| | `without_probes` | 43-68% | 78-83% | 0.15-0.20 |
| Publisher at 30% of the link, 0.4 s when idle | Rate controller | 88-92% | 78-83% | 0.59-0.61 |
| | **Window** | 95-99% | 91-94% | 0.56-0.61 |

The last series has the proportions of a site and a hub. The rate controller's fast saves in the first come from pausing all
downloads for 0.2 s, which wastes the link when the publisher is slower than it. **Saves of 100 kB are slower with the window** in
the last series: 0.14-0.24 s against 0.08-0.12. An earlier run of that series, whose steal was not recorded, gave the window
only 81-85% later, against 77-85%, and saves of 0.65-0.75 s against 0.64-0.69.

With whole-file readers and the hub on one saturated core (`--range-bytes 0 --link-megabytes 2000 --upload-megabytes 10000`),
in two or three runs:

| Save p50, s | Rate controller | Window alone | One pause | **Repeated pauses** |
|---|---|---|---|---|
| 20 MB | 0.23-0.76 | 5.9-8.6 | 0.21-0.45 | Not run |
| 80 MB | 4.7-8.0 | Not run | 6.4-15.9 | 0.57-1.37 |

`benchmarks.rounds local --profile peak` could not compare the designs on 4 cores: with 3 hubs and 8 sites at a quarter of the
size, nodes waited for a core up to a third of the time.

## What failed

- **A floor of 80 ms and a target of 15 ms**, from the prototype, gave saves of 1.6 s. BBR queues about one round trip, so with
  near clients the backlog stays in the sockets, and pings hardly see it. The second copy was one flow among 16.
- **Forgetting a response after 0.5 s** ran away on a slow link: each forgotten response admitted another, which slowed all.
- **Counting a stalled response in full for 0.5 s** let 4 slow sites of 20 lower the link's use to 56%.
- **Deleting the pause** starved uploads on a saturated core. Pings were late only now and then, so the window kept growing.

## Cache fills

An arriving file serves each written range before it is hashed. A receiver whose hash fails then reports the sender for its
source's damage. That costs a hub one verification, and a relay that receiver's requests for 10 minutes. A request for the whole
file still gets its last bytes only after the hash has matched.

A fill does not fetch the awaited ranges first. At a peak, relays await all ranges of a file at once, so no order would help.

A hub that cannot cache a segment used to download all of it for each range. It now forwards the range, and verifies the
whole file only for the last one, so that the holder of a damaged file is still told.

## What remains

- No figure here has real round trips, and all were taken with the window halved during uploads. [The full-size runs](full-size-transfers.md) removed that.
- A link far slower than the initial window of 32 MiB admits all of its first requests, until a probe returns.

## The resulting rule

The window grows while pings to three peers meet no queue. Otherwise it shrinks to what the link delivers in a round trip plus 20 ms (50 ms
while the link is not full, 120 ms at a relay). One client fills at most a third of it, and second copies half. Its minimum is 2 MiB, or 128 KiB
[after a slow second copy](overload.md#saves-starved-on-slow-hub-links).
