# K50: a certificate renewal leaked sockets (other growth is open)

- **Found by** a model that read Granian's source.
- **Symptom:** one bound socket remained for each server that a node had started: up to 8 for each renewal.
- **Cause:** `_init_shared_socket` binds a socket to test the address, and `SocketHolder` never closes its socket.
- **Fix:** a subclass overrides that method, and closes the socket.
- **Test:** `test_certificate_reload_leaks_no_socket` in `tests/transport/test_server.py`.
- **Cost:** it overrides a private method of Granian 3.0.
- **Open:** a cursor names the stream of each hub process whose adds it covers, even once they are pruned. In the simulator,
  five more restarts took one from 36 to 100 characters. No fix was attempted. `tests/known_issues/test_resource_limits.py` shows it.
  The one rise of a site's memory is an [open lead](../open-leads.md).
