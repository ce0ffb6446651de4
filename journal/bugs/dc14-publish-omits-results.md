# DC14: `publish` printed no result if one file was discarded meanwhile

- **Found by** a model tester, on real processes at 9e916e8.
- **Symptom:** With one of three files discarded, the command exited with 1 and printed no result line.
- **Cause:** The `NotFoundError` of one receipt ended the command.
- **Fix:** That file gets the status `missing`. The command waits for the others, prints every result, and exits with 1.
- **Test:** `tests/safety/test_outbox_commands.py::test_publish_prints_every_result_if_one_file_is_discarded`.
- **Cost:** Programs that parse the output can see a new status.
