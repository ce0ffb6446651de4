# K50: a certificate renewal leaked sockets (other growth is open)

- **Found by** a model that read Granian's source.
- **Symptom:** one bound socket remained for each server that a node had started: up to 8 for each renewal.
- **Cause:** `_init_shared_socket` binds a socket to test the address, and `SocketHolder` never closes its socket.
- **Fix:** a subclass overrides that method, and closes the socket.
- **Test:** `test_certificate_reload_leaks_no_socket` in `tests/transport/test_server.py`.
- **Cost:** it overrides a private method of Granian 3.0.
- **Not examined:** the growth of cursors with hub restarts, and the one rise of a site's memory.
