"""A site node: outbox, catalog mirror, prefetch and agents' cursors. It performs no I/O of its own."""
