# HU2: one unreadable directory stopped the scrub unnoticed

- **Found by** a model tester, on real processes at 91a5c58.
- **Symptom:** damage in later directories was never repaired, all checks passed, and one wipe then lost 12 to 20 of 40
  segments.
- **Cause:** the failed listing aborted the page, which was retried for ever. No status showed a failing pass.
- **Fix:** listings, name syncs, evictions and catalog look-ups fail for one directory, file or row at a time. Unlistable
  directories, passes that fail for 10 s and a disk that stalls for 30 s fail the checks.
- **Test:** `tests/simulation/test_single_copies.py::test_unreadable_directory_fails_the_checks_and_stops_no_scrub`,
  `tests/simulation/test_single_copies.py::test_pass_that_keeps_failing_fails_the_checks`.
- **Cost:** a new status field, `storage_faults`, which earlier commands ignore.
