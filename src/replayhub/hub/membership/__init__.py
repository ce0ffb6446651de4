"""Adding and removing hubs (R13)."""
