# HO3: routine prunes failed after a drain by 0.1.0

- **Found by** a model tester, on real processes. A model wrote the fix.
- **Symptom:** `prune --older-than` pruned, and then exited with 1 until every site was upgraded.
- **Cause:** the second fix of [DO4](do4-segments-listed-only-at-sites.md) waits for each site's report after an unchecked
  removal. 0.1.0 leaves the same setting after a drain as after `--dead`, which it did not check.
- **Fix:** that second fix is undone for `--older-than`, which also leaves unlisted uploads to a later run.
- **Test:** `test_periodic_prune_does_not_wait_for_a_site_that_has_yet_to_report`.
- **Cost:** `prune --older-than` names a site's abandoned segments only in a run after that site has reported them.

## Open

A prune by other selectors still waits. To take every removal by 0.1.0 for a drain would confirm an incomplete recall after
its `--dead`, which is worse. The expected failure is `test_drain_by_the_first_release_needs_no_report`.
