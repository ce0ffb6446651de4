# RH5: pruned files stayed on a read-only disk unnoticed

- **Found by** a model tester, on real processes at d65e974.
- **Symptom:** 16 recalled files remained on a hub, and all checks passed.
- **Cause:** The deletion logged its errors and returned, so the pass looked successful.
- **Fix:** A hub reports a failed deletion in either volume until its retry succeeds, and a failed file creation until
  the next success, for at most 60 s. The first fix left out sites, which now report both too.
- **Test:**
  `tests/simulation/test_unwritable_volumes.py::test_undeletable_pruned_file_fails_the_checks_until_it_is_deleted`,
  and `test_site_reports_a_pruned_file_until_it_can_delete_it`.
- **Cost:** One failed creation on an idle node fails the checks for 60 s.
