"""Nodes keep working with little disk space."""
