"""Relays: finding those of a site's group, and serving as one."""
