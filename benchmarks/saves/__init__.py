"""The latency and CPU time of single saves, for several checkouts side by side."""
