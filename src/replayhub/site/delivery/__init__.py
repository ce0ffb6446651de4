"""Prefetches segments, and hands them to agents and readers (P3)."""
