"""A hub's start, and its recovery from an empty, old or damaged disk (R11, R12)."""
