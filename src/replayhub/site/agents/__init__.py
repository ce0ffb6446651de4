"""What a site stores for each agent: cursor, session, rejections and token."""
