# CN14: A full outbox hides what `publish` has queued

- **Found by:** a model tester, on real processes at `91a5c58`.
- **Symptom:** the command exits with 1, and prints no ID or status for the earlier files, which are still uploaded.
- **Cause:** `cli/publish.py` catches only `InvalidRequestError` for each file.
- **Fix:** any other error ends the queueing. The command prints the earlier files' statuses, and names the file at which it stopped.
- **Test:** `tests/cli/test_exchange.py::test_publish_reports_queued_files_when_the_outbox_fills`, on real processes.
