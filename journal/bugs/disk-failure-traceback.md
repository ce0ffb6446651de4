# GC5: a disk failure ended a node with a traceback

- **Found by** model testers, on real processes: a damaged catalog with 100 kB of free space, and an injected I/O error on
  the catalog's log or `marker.next` (GC5).
- **Cause:** the command recognized neither SQLite's errors nor errors inside an exception group.
- **Fix:** the node still exits with 1, because the file's state is unknown, but with one message that names the directory.
  The bare 500 that one tester saw was not reproduced.
- **Test:** `tests/deployment/test_disk_failures.py`.
- **Cost:** none.
