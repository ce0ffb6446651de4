# K47: a terminated `pull` left a hidden file

- **Found by** a model that reviewed the documents and the source at 91a5c58.
- **Symptom:** After SIGTERM, a `.partial` file with segment data stayed in the output directory.
- **Cause:** The signal's default action skips the cleanup.
- **Fix:** The handler raises `SystemExit` with code 143. SIGKILL or a power loss can still leave the file.
- **Test:** `tests/cli/test_terminated_pull.py::test_sigterm_during_a_write_leaves_no_temporary_file`.
- **Cost:** None.
