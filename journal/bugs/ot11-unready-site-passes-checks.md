# OT11: A site that cannot finish its recovery passes the checks

- **Found by:** a model tester, on real processes at `91a5c58`.
- **Symptom:** a rebuilt site that reaches one hub of three stays `recovering`. After 20 minutes, `status --check` exits
  with 0, and no alert is pending.
- **Cause:** a site reports only when it is ready, and a reissue voids the last report. The checks and metrics skipped a
  site without one.
- **Fix:** a hub counts for how long a registered or connected site has had no valid report, from its own start or the
  credential's last change. After 5 minutes `status --check` fails. The time is exported as `report_age_seconds`, which
  SiteSilent watches.
- **Test:** `tests/simulation/test_unreported_sites.py`.
- **Cost:** one optional status field.
