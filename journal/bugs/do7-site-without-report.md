# DO7: A site without a valid report passes the checks

- **Found by:** a model tester, on real processes. A model wrote the fix.
- **Symptom:** after both hubs were rebuilt in turn, or after `site reissue`, `status --check` exited with 0 although
  the site had lost a segment. No metric named the site.
- **Cause:** the checks and metrics covered only sites with a report.
- **Fix:** that of OT11: the site has a `report_age_seconds` series at once, and fails `status --check` after 5 minutes.
- **Second fix:** the check passed during those 5 minutes. It now fails at once if the site's registration is over 10 s
  old or precedes its credential. A site reports when it registers, so the 10 s only exempt its first start. A rebuilt hub
  also [copies the reports](k17-refused-or-forgotten-discards.md).
- **Third fix:** a hub that had missed the last report kept its earlier one, which passed the check for up to 5 minutes
  after the other hub's rebuild. It now [copies the later one](ho1-drain-loses-discard.md).
- **Test:** `tests/simulation/test_unreported_sites.py`.
- **Cost:** that of OT11. `status --check` fails from a `site reissue` until the site has joined and reported.
