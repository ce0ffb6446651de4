"""Three ways to collect tombstones, on a model of three hubs."""
