"""Optional adapters for machine learning libraries. Each module needs the extra of the same name."""
