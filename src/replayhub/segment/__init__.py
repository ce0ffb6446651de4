"""Segments: their canonical encoding, IDs and validation. `header` and `verifier` do not import NumPy."""
