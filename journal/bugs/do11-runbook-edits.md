# DO11: The runbook's configuration edits break valid files

- **Found by:** a model tester, on real processes. A model wrote the fix.
- **Symptom:** with an indented key or no final newline, the hub did not start. After a final comment without a newline,
  it started without the cap.
- **Cause:** `sed` matched only unindented keys, and `echo` appended to the last line.
- **Fix:** the pattern also matches indented and quoted keys and multi-line lists, and `printf` begins a new line.
- **Test:** `tests/docs/test_configuration_edits.py::test_existing_key_is_replaced`.
- **Cost:** none.
