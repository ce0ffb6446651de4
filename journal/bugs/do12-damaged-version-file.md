# DO12: A damaged file in `admin.toml.versions/` is never rewritten

- **Found by:** a model tester, on real processes. A model wrote the fix.
- **Symptom:** after the file was emptied, every change of its key printed a warning and was ordered by the clock.
- **Cause:** in `reserve_version`, a failed read skipped the write.
- **Fix:** an unreadable or invalid file causes one warning, and is replaced.
- **Test:** `tests/security/test_command_order.py::test_damaged_version_file_is_rewritten`.
- **Cost:** none. The one change that finds the damage is ordered by the clock.
