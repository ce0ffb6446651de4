# HX5: a certificate renewal with few free descriptors ended the node (partly open)

- **Found by** a model tester, on real processes.
- **Symptom:** with 12 or 3 free descriptors, Granian panicked at a renewal, and the hub exited at once.
- **Cause:** a reload starts new servers beside the old ones. Each opens 5 descriptors, and Granian unwraps that error.
- **Fix:** the reload is refused unless 8 descriptors for each server are free, and the renewer repeats it every 2 s.
  The endpoint now records the new certificate only once it is served. Before, a failed reload was never repeated.
- **Test:** the tests with `certificate_reload` in their names, in `tests/transport/test_server.py`.
- **Cost:** the old certificate is served until the shortage ends. It is valid for years at that time.

## Given up

Other threads can take the free descriptors between the check and the start of the servers. Granian opens them in its own
threads, so they cannot be reserved for it, and Python cannot catch the abort. No fix of this was tried.
