# The growth target on separate machines

## Questions

One machine can start 24 hubs and 200 sites, but cannot decode 167 MB/s for each site, and has no delay. So:

1. Do 224 nodes start together, and save and deliver 15,000 segments of 40 MB an hour, with two hubs down and a third killed?
2. How far is p99 turnaround from 2 s, and which part of a round is last?
