"""What a hub stores for sites: credentials, reports and committed cursors."""
