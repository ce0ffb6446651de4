"""The hub's catalog: it writes records, syncs them with peers and answers requests about them."""
