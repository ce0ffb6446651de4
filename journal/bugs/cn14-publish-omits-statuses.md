# CN14: A full outbox hides what `publish` has queued (open)

- **Found by:** a model tester, on real processes at `91a5c58`.
- **Symptom:** the command exits with 1, and prints no ID or status for the earlier files, which are still uploaded.
- **Cause:** `cli/publish.py` catches only `InvalidRequestError` for each file.
- **Suggested fix, not tried:** print the queued files' statuses before any error ends the command.
- **Test:** `tests/known_issues/test_command_line.py::test_publish_reports_queued_files_when_the_outbox_fills`, expected
  to fail.
