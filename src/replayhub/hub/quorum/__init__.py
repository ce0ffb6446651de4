"""Quorums of the hubs: they confirm changes, and tell a starting hub that it has every confirmed one."""
