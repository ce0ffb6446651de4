# GO5: `--keep-cursors` voided the report of a site that 0.1.0 had reissued

- **Found by** a model tester, on real processes.
- **Symptom:** the command exited with 0, and 5 of 5 committed segments came again.
- **Cause:** a report of 0.1.0 names no credential, so it was valid only if it was later than the present one.
- **Fix:** the invitation keeps the time from which such reports were valid under the credential that it replaces.
- **Test:** the test with `report_of_0_1_0` in its name, in `tests/safety/test_site_reissue.py`.
- **Cost:** an optional field.
