"""The site's mirror of the catalog, and the segments that it lists but cannot obtain."""
