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
