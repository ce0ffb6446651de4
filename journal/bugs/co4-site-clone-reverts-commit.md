# CO4: A site's clone makes the original lose a commit (open)

- **Found by:** a model tester, on real processes at `91a5c58`.
- **Symptom:** a copy of a site ran for 3 s, without agents. An agent then committed 20 segments at the original, and
  got all of them again at its next start.
- **Cause:** the original finds the clone's state at a hub, and recovers. The clone's report has a higher
  `recovery_count`, so `site/recovery.py` replaces the commits with its older cursor.
- **Suggested fix, not tried:** keep local commits that the mirrored cursor does not descend from. A plain union would
  undo a `rewind`.
- **Test:** `tests/known_issues/test_cloned_nodes.py::test_commit_at_a_site_outlasts_the_report_of_its_stopped_clone`,
  expected to fail.
