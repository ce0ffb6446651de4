# CO4: a site's clone made the original lose a commit

- **Found by** a model tester, on real processes at `91a5c58`.
- **Symptom:** a copy of a site ran for 3 s. An agent then committed 20 segments at the original, and got all of them
  again at its next start.
- **Cause:** the original recovered, and adopted the older cursor of the clone's report.
- **Fix:** a cursor counts the changes of its commit. A recovery keeps the local commit if its count is higher and the
  disk knows the reported session. A plain union would undo a `rewind`.
- **Test:** `tests/safety/test_site_rebuild.py::test_commit_at_a_site_outlasts_the_report_of_its_stopped_clone`.
- **Cost:** see RS1. An agent that opens the same name at the clone still replaces the cursor.
