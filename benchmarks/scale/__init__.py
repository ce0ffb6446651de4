"""Scenarios with millions of segments, on real processes and sockets."""
