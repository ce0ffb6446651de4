# HX3, HX4: two commands counted a recovering hub among "all hubs but one"

- **Found by** a model tester, on real processes.
- **Symptom:** of the two hubs that had stored a change, one was down and one was being rebuilt. `--keep-cursors` then revived
  the cursors that the change had voided (HX3). `site suspend` with an unwritable `admin.toml.versions/` exited with 0, and
  lost to the earlier resumption (HX4).
- **Cause:** the fixes of [GO4](go4-keep-cursors-revives-void-report.md) and [RA4](ra4-earlier-resume-beats-suspension.md)
  counted every answer to `ListSettings`, which a hub also gives before it is ready.
- **Fix:** both use `fetch_settings_survey`. It merges every answer, but counts a hub only if it is upgraded and ready, and
  has completed its rollback check. If every member answers, no overriding record can be elsewhere, so that confirms a change too.
- **Test:** `test_recovering_or_unchecked_hub_does_not_count_among_all_hubs_but_one` in `tests/security/test_command_order.py`.
- **Cost:** one more status probe. Both commands exit with 1 while one hub is down and another has restarted since.
