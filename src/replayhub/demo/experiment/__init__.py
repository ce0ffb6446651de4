"""Compares ways to learn with and without sharing. Each run is a demo scenario on its own network."""
