"""How a hub fills its cache (R18)."""
