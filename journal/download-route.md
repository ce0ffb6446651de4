# The download route

**Problem.** Exhausting a pull took 2.5 s at p99 in the baseline, because it waits for segments that were listed a
moment ago. The worst site downloaded 1.087 bytes per unique byte.

**Tried.** The set-up of [the upload route](upload-route.md), with 63 rounds for each row. Milliseconds.

| Route | Module in `experiments.download_route` | Pull and commit, p50 / maximum | Turnaround, p50 / maximum |
|---|---|---|---|
| **Nearest hub, which relays while it downloads** | | 53 / 1,346 | 801 / 1,389 |
| Nearest hub, which downloads first | `store_and_forward` | 47 / 1,643 | 859 / 1,853 |
| One stream from a home | `from_holders` | 31 / 1,335 | 797 / 1,243 |
| One half from each home | `two_ranges` | 36 / 1,747 | 777 / 1,531 |

**Choice.** The nearest hub, with relaying. Downloading from a home is as fast, within the noise of these few rounds,
but sends each segment over a long link once for each site instead of once for each hub. Two ranges gain nothing when
one stream can fill the site's link.

**Duplicate bytes.** A hedged download used to start again from byte 0. A download now uses one hub at a time, and
continues at its offset from the next hub. The worst of 40 sites read 1.002 bytes per unique byte. The TCP buffers
deserve part of the credit: with them the baseline read 1.004 on six sites. The cost is that a hash mismatch no longer
identifies one sender, so it is reported to all of them.

## A hub whose link is full

**Problem.** A site leaves its hub only when a download is three times slower than usual, and a steady overload becomes
usual. With 40 sites and four faults, the sites of one hub fell 182 s behind, and those of another 6 s.

**First attempt.** `least_loaded` (`6d9c38d`) starts a download at a home if that is expected to be 2.5 times faster. One run for each cell.
Lag is the time from "saved" until a site has the segment.

| Run | Best hub first | `least_loaded` |
|---|---|---|
| No fault, 61 rounds: pull and commit, p50 / maximum | 0.6 / 4.8 s | 1.2 / 7.4 s |
| The same: largest lag | 8 s | 12 s |
| Four faults, on the first six hub machines: largest lag | 182 s, void | 66 s |
| The same: (b) handed, p50 | 0.04 s | 1.1 s |

The fault runs also differ in the hubs' pacing, and in 3 against 4 concurrent prefetches.

That looked like a loss, but those six links together carried only the load, about 1.4 GB/s, so no route could help.
The traces of the two full-load runs (p99 8.8 s) told another story. While they had a backlog, the six hubs delivered
247, 275, 327, 335, 369 and 444 MB/s. That is 1.5 times the load in all, yet the two slowest ran at over 80%.

**A model.** Machine time was short, so a throwaway fluid model with those rates and the benchmark's schedule ranked the
policies, over 4,100 rounds. It is optimistic: it gives 4.7 s where the real figure was 8.8. Seconds of (b) at p99.

| Prefetches | After two downloads at the best hub, use | Six hubs | One hub down |
|---|---|---|---|
| 4 | The best hub | 4.7 | 394 |
| 4, oldest first | The best hub | 4.5 | 130 |
| 3 | The best hub | 4.4 | 218 |
| 3 | The hub with the fewest of this site's downloads | 2.4 | 7.1 |
| 4 | The fastest of the best hub and the homes | 2.7 | 7.7 |
| 3 | The same | 1.9 | 6.4 |
| **3** | **The fastest of all hubs** | 0.5 | 4.9 |
| 3, oldest first | The same | 0.4 | 4.3 |

Oldest first gains too little to give up the balance between tasks. A hub other than a home has only recent segments, so
an old one is diverted only to its homes.

**On machines.** Three 8-core hubs, 20 sites of 2 cores and 3,000 rounds an hour, so each hub sends as much as at full
scale. One run of the same 73 rounds for each row, in the order of the first column. Seconds.

| Run | Diverted | Paced for uploads | Other change | (a) saved, p50 / maximum | (b) handed, maximum |
|---|---|---|---|---|---|
| 3 | No (`best_hub_only`) | Yes | | 1.35 / 3.4 | 6.5 |
| 5 | No | No (`unpaced`) | | 1.51 / 3.9 | 4.5 |
| **1** | **Yes** | **Yes** | | 1.42 / 5.0 | 2.5 |
| 2 | Yes | No | | 1.47 / 4.7 | 2.3 |
| 4 | Yes | Yes | Close the connection after an upload | 1.34 / 3.5 | 2.2 |
| 6 | Yes | No | The same | 1.92 / 4.2 | 1.8 |
| 7 | Yes | At 30 ms | The same | 1.76 / 5.6 | 1.3 |
| 8 | Yes | No | The same, and 2 prefetches | 1.68 / 5.4 | 5.3 |
| 9 | After one download | Yes | The same, and 2 prefetches | 1.75 / 5.1 | 3.0 |

**Choice.** Divert (`node/source_load.py`), and keep pacing. At full load, the p99 of (b) then fell from 8.8 to 0.5 s.
Those were other machines, whose busy hubs delivered 358 to 432 MB/s, so only the table above isolates the gain.

**Wrong guesses.** Pacing was thought to cause the backlog. It costs up to a fifth of a busy hub's rate, but diverting gains
more, and without pacing the median save was no better. Closing a connection after an upload was meant to discard a low
BBR estimate. It showed no gain, although the machines also slowed from run 6 on.
