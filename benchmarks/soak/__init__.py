"""A long run under load, prunes and restarts, which fails if a resource or a latency grows."""
