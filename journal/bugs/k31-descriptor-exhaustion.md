# K31: a node exited when a burst used all its descriptors

- **Found by** a model that read the documents, which admitted it.
- **Symptom:** 128 connections without a token ended a hub that had a limit of 128 descriptors.
- **Cause:** the limiter's scan needed a descriptor. Shutting sockets down would not have helped either: tls-listener's
  `poll_accept` returns an `accept` error before it polls any handshake, and Granian then sleeps for 500 ms and repeats.
- **Fix:** the limiter scans by number, pauses the listeners and shuts the excess down. It then frees one of 16 reserved
  descriptors, and uses it to accept and close the queued connections. Granian next finds an empty queue, and closes its
  handshakes.
- **Rejected, from Granian 3.0.0's source:** a small backlog bounds nothing, because the accept loop never waits. Freeing the
  whole reserve at once only lets Granian accept that many more.
- **Test:** `tests/limits/test_connection_burst.py`, with bursts of up to 384 connections. Larger ones were not repeated.
- **Cost:** 16 descriptors. While none is free, file operations fail and are retried, and queued connections are closed
  whoever opened them. A node that has no free descriptor for 10 s despite this still exits.
