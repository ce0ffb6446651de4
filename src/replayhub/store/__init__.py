"""Content-addressed segment files: atomic writes, verification and the bounded cache."""
