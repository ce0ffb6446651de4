# Ranges and relays at full size

## Questions for separate machines

One machine cannot fill six links of 425 MB/s, and has no delay. So:

1. Does the planner, with real TLS, disks and round trips, do what its link model did? What does each step gain by itself?
2. With 12 relays, how far is p99 from the site links' bound, and why are the last rounds last?
3. What do ranges cost in `steady`, and with compressed payloads?
