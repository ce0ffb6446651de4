# OT11: A site that cannot finish its recovery passes the checks (open)

- **Found by:** a model tester, on real processes at `91a5c58`.
- **Symptom:** a rebuilt site that reaches one hub of three stays `recovering`. After 20 minutes, `status --check` exits
  with 0, and no alert is pending.
- **Cause:** `site/reporter.py` reports only when the site is ready, and a reissue voids the last report. The checks and
  metrics skip a site without one.
- **Suggested fix, not tried:** send a status without cursors while unready, and name each joined site that has no valid
  report.
- **Test:** `tests/known_issues/test_reported_health.py::test_status_names_a_site_that_cannot_finish_its_recovery`,
  expected to fail.
