"""A hub: uploads, anti-entropy, placement, repair, retention and membership. It performs no I/O of its own."""
