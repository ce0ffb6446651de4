"""Keeps two copies of each segment at its homes: uploads, repair, rebalancing and eviction."""
