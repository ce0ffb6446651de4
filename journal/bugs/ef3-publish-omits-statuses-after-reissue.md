# EF3: `publish` printed no status after its kit was reissued

- **Found by:** a model tester, on real processes. The fix for [CN14](cn14-publish-omits-statuses.md) was incomplete.
- **Symptom:** the command exited with 1 and no status line, although a file was queued.
- **Cause:** it expected only some errors from its waits and status requests, and a refused token was not among them.
- **Fix:** after any error of those requests, it prints the acknowledged files as `queued`, and exits with 1.
- **Test:** `tests/cli/test_exchange.py::test_publish_reports_queued_files_when_its_kit_is_reissued`.
- **Cost:** none.
