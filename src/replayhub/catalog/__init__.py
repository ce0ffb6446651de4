"""The replicated set of add, prune and setting records, as one node stores it."""
