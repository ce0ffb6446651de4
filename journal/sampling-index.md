# Balanced sampling uses bitmaps on the site node

**Problem.** `sample_segments` must be even by task and site among 2 million segments, never return a pruned one, and
repeat for a seed. Every DataLoader worker calls it.

**Options.** Only the third was built and measured; its figures are in docs/learning.md.

1. Each reader lists the catalog. Every worker would transfer and hold 2 million entries.
2. A SQLite index on task and site. Every site would pay for it on every add, and selection by rank is linear.
3. A roaring bitmap of catalog positions for each task and site, built page by page on first use and then extended.

**Choice: 3.** A site without readers pays nothing. The cost is a wait of seconds for the first sample after a restart. A
partial index is never sampled, because it would favour the streams that were read first.

My first design dropped a pruned position when a draw hit it. That makes a seed's result depend on earlier calls, and
leaves a fully pruned task its share of the draws. The catalog now reports collected positions, so the index is exact.
