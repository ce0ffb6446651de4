"""Mirrors the agents' state to the hubs (Q4)."""
