# DC2, DO5: `outbox discard --task` silently skipped an unreadable file

- **Found by** two model testers, on real processes at 9e916e8.
- **Symptom:** While reads of one queued file failed, the command exited with 0. The segment was uploaded later.
- **Cause:** The listing has no task for a file whose header is unreadable, and the command took that for no match.
- **Fix:** With `--task` or `--held`, it discards the matches, names the unreadable and missing files, and exits with 1.
  It does not delete those, because they may be the only copies of another task's segments.
- **Test:** `tests/safety/test_outbox_commands.py::test_discard_names_a_file_whose_header_is_unreadable`.
- **Cost:** An unreadable or lost segment of another task also fails the command.

## The named file was still uploaded

- **Fix:** The command first has the site hold the named segments, by a discard that names no publication. That covers a
  missing file that returns. With a site of an earlier release, the error says that the site may upload them.
- **Test:** `test_unreadable_file_that_a_discard_may_select_is_held`, in the same file.
- **Cost:** A segment of another task is held too, until it is published again. Two optional protocol fields.
