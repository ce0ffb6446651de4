"""What hubs and sites share: links to hubs, catalog sync and audit, downloads, and disk identity."""
