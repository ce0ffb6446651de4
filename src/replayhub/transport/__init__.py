"""The versioned API between processes: messages, HTTPS server and client, and admission control.

Every request enters through `application.py`. Clients send a TCP keepalive after 2 s of silence, so they notice
promptly that a node's host has rebooted, and close a connection after 30 s without a reply.

The server's threads, which send ranges, report no completion. So such a response frees its download slot, and counts in
the metrics, when it starts. A client may leave 32 of them unread, and all clients 1,024; further ones are streamed.

A node closes excess connections every 5 to 6 s, and checks for a burst 20 ms after one arrives. During a burst it
ignores new connections, whose clients retransmit, and serves the existing ones. With fewer than 16,384 file
descriptors, both connection limits shrink in proportion. A node that runs out of descriptors also closes the
connections that wait to be accepted. If none is free for 10 s, it exits with code 1, so keep the `LimitNOFILE` of the
systemd units.
"""
