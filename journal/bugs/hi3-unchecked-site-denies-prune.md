# HI3: An unchecked site denies a prune

- **Found by:** a model tester, on real processes at `91a5c58`.
- **Symptom:** `find_excluded` omitted a segment whose prune the site had applied before its rollback.
- **Cause:** the route did not wait for the rollback check. Nor did the listing of schemas, or `start="now"`.
- **Fix:** all three wait.
- **Test:** `tests/simulation/test_unchecked_site.py::test_pruned_segment_stays_excluded_before_the_rollback_check`.
- **Cost:** they are unavailable at a site that restarted offline.
- **Failed attempt:** `remove_pruned` waited too, so an offline learner kept segments whose prune the site had stored
  (`test_prunes_are_removed_after_an_offline_restart`). It now removes what the disk records. After a rollback, its first
  call after the recovery removes the rest.
