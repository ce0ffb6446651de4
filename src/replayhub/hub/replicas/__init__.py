"""The replica files on this hub's disk, their index and their scrub."""
