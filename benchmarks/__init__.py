"""Benchmarks of replayhub. They are not part of the installed package."""
