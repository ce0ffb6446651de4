"""A site's recovery from an empty or old disk (R16)."""
