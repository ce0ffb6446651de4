"""Converts the data that earlier releases stored. It runs at a node's start."""
