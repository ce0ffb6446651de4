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

**Tried.** `least_loaded` starts a download at a home if that is expected to be 2.5 times faster. One run for each cell.
Lag is the time from "saved" until a site has the segment.

| Run | **Best hub first** | `least_loaded` |
|---|---|---|
| No fault, 61 rounds: pull and commit, p50 / maximum | 0.6 / 4.8 s | 1.2 / 7.4 s |
| The same: largest lag | 8 s | 12 s |
| Four faults, on the first six hub machines: largest lag | 182 s, void | 66 s |
| The same: (b) handed, p50 | 0.04 s | 1.1 s |

The fault runs also differ in the hubs' pacing, and in 3 against 4 concurrent prefetches.

**Choice.** Best hub first. Diverting bounds the worst site's lag, but it interrupts many more downloads and spreads the
backlog to every site. No route helps when all links together carry only the load: about 1.4 GB/s reached the sites.

**Open.** Diverting only while a site has a prefetch backlog might keep both advantages. It was not tried. Two hubs'
backlogs are the whole tail of the full-load figure, so it is the next thing to measure.
