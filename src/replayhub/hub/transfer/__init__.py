"""How a hub fills its cache and paces its downloads (R18)."""
