# RS4: SIGHUP during `pull` leaves a hidden file

- **Found by:** a model tester, on real processes at `ca3015c` and `91a5c58`.
- **Symptom:** a `.partial` file with segment data stayed in the output directory, also after a complete second pull.
- **Cause:** the fix for K47 in `cli/pull.py` handles only SIGTERM. A closed terminal sends SIGHUP.
- **Fix:** SIGHUP has the same handler, unless it is ignored, as under `nohup`.
- **Test:** `tests/cli/test_terminated_pull.py::test_sighup_during_a_write_leaves_no_temporary_file`.
