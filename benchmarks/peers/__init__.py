"""Existing stores that a user could assemble instead of replayhub. docs/comparison.md has the results."""
