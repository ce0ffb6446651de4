# The figures of 0.3.0 at full size

## Questions for separate machines

One machine has neither the links nor the cores for 46 nodes at 40 MB, so:

1. Why do 500 Mbit/s sites with a backlog not fill their links, and what do cache fills ahead of demand gain?
2. What are the final figures on new seeds, beside 0.2.0, libtorrent and SeaweedFS on the same machines?
3. Which rate does each size hold, what gives way, and how does it handle the hard cases?
