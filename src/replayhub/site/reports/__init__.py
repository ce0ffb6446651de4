"""Mirrors the agents' state to the hubs (R16)."""
