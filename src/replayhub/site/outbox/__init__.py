"""Publications, from the agent's request until they are saved or discarded (P1)."""
