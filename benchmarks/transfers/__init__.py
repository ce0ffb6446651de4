"""Saves and downloads of single objects, on replayhub and on its peers."""
