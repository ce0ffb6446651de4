# The figures of 0.3.0 at full size

## Questions for separate machines

One machine has neither the links nor the cores for 46 nodes at 40 MB, so:

1. Why do 500 Mbit/s sites with a backlog not fill their links, and what do cache fills ahead of demand gain?
2. What are the final figures on new seeds, beside 0.2.0, libtorrent and SeaweedFS on the same machines?
3. Which rate does each size hold, what gives way, and how does it handle the hard cases?

## Slow sites

In every run with random bytes, the slowest rounds were at the six 500 Mbit/s sites, while the 1 Gbit/s sites were within a fifth of their bounds.
Traces showed two causes.

- **Without relays,** equal shares of the full hubs gave every site about 45 MB/s and the same backlog. A round then waits for that backlog
  at its own link's rate, which takes a slow site twice as long.
- **With relays,** a slow site's window held 0.2 s, of which up to 0.12 s was the queue of a busy relay. So its own link idled, and a site in the
  largest region received 41 to 57 MB/s of 62 for 100 s, with a backlog throughout.

Each cell is one run of `peak` with seed 601 on one set of machines: p99 turnaround and, in brackets, p99 of the saves, in seconds.
The short runs have 96 rounds, so their p99 is one round, at a slow site. "Told" means that a patch named the slow sites.

| Design | 75 s, no relays | 75 s, 12 relays | 150 s, 12 relays |
|---|---|---|---|
| Bound | 14.6 | 3.2 | 11.8 |
| Before | 24.4 (3.4) | 7.8 (3.8) | 22.6 (3.8) |
| A window of 0.5 s for late prefetches | | 7.0 (3.9) | |
| That, and slow sites (told) prefetch with a pull's weight | 17.7 (5.0) | 5.6 (5.6) | |
| A pull's weight if the backlog arrived faster than the link (`experiments/critical_prefetch.patch`) | 21.0 (4.4) | 8.5 (3.5) | |
| That, and a window of 0.4 s | 22.2 (3.0) | 6.1 (3.4) | |
| That patch, with 3 upload connections at sites and 16 at hubs | 21.3 (3.0) | 7.6 (3.8) | |
| All weights of slow sites (told) times 4 | 16.1 (4.3) | | |
| That, and always 0.4 s at those sites | 16.4 (3.7) | 7.3 (5.7) | |
| **Weights times 1 to 4, from the site's peak rate** | 18.3 (5.0) | | 23.5 (3.6) |
| That, and 5 concurrent prefetches instead of 3 | | | 20.3 (4.2) |
| That factor, and **0.45 s while over 5 s behind** | | | 17.3 (4.3) |

So the factor gains about a quarter without relays and nothing with them, and the longer window about a quarter with relays. The last run also had
the changes to saves and pulls that were merged meanwhile, which do not touch downloads. The factor is the square of 1 Gbit/s over the peak rate.
Sites of 1 Gbit/s needed 10 to 30 s of load to measure over 100 MB/s, and had a higher factor until then. A rule that compares the link with the
other sites' would need no constant, but a hub would have to keep their rates.

### Wrong guesses

- **That hubs idle because all sites want the same uncached segment.** On these machines the hubs sent 390 to 410 MB/s of 425 without relays.
  The earlier 310 to 360 was on hubs that lost much of their time to steal. Cache fills ahead of demand were not built.
- **That the backlog shows which links are slow.** Its rate of arrival is so uneven that fast sites got the priority too, and slow ones lost it.
- **That a long window is free.** A slow site's acknowledgements queue behind it, and its saves took up to 5.7 s. So it applies only while the round would wait longer for downloads.
- **That the number of upload connections causes the late ranges.** With 3 and 16 instead of 8, the median save stayed at 1.3 s.
