# CN15: `publish` accepted another segment version

- **Found by** a model tester, on real processes at 91a5c58.
- **Symptom:** A file marked `replayhub/2` was saved as version 1.
- **Cause:** The file's metadata was ignored.
- **Fix:** Any other `replayhub/` format is refused. The formats of other programs are still accepted.
- **Test:** `tests/segment/test_files.py::test_another_version_of_the_segment_format_is_refused`.
- **Cost:** The header is read twice.
