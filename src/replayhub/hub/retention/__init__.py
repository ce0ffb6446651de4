"""Storage caps: the network's limit, and the prunes that enforce it (R10)."""
