# HI3: An unchecked site denies a prune

- **Found by:** a model tester, on real processes at `91a5c58`.
- **Symptom:** `find_excluded` omitted a segment whose prune the site had applied before its rollback.
- **Cause:** the route did not wait for the rollback check. Nor did the listing of schemas, or `start="now"`.
- **Fix:** all three wait.
- **Test:** `tests/simulation/test_unchecked_site.py::test_pruned_segment_stays_excluded_before_the_start`.
- **Cost:** they are unavailable at a site that restarted offline.
- **Failed attempt:** `remove_pruned` waited too, so an offline learner kept segments whose prune the site had stored
  (`test_prunes_are_removed_after_an_offline_restart`). It now removes what the disk records. After a rollback, its first
  call after the recovery removes the rest.
- **Undone:** `ReplayDataset` waits before each batch, even of segments that it has loaded. When it asked as
  `remove_pruned` does, a prune and a rollback between two batches made it yield pruned rows, which is worse than the wait
  (`test_dataset_yields_no_pruned_rows_before_the_start`).

## Given up

`flush`, samples and batches at a site that restarted offline. Its disk may be a snapshot that lacks a queued publication or
a prune, and nothing on it shows that. An answer would be wrong in that case, so they wait. See
`tests/known_issues/test_offline_site.py`.
