"""Compares ways to find the differences between two catalogs. See journal/digests.md."""
