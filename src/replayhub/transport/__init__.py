"""The versioned API between processes: messages, HTTPS server and client, and admission control."""
