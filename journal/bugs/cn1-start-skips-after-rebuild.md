# CN1: An existing agent skips segments after a reissue and rebuild (open)

- **Found by:** a model tester, on real processes at `91a5c58`.
- **Symptom:** an agent without a checkpoint reopens with `start="now"`. It gets none of the 20 segments that were saved
  meanwhile, and they are committed as learned.
- **Cause:** `site reissue` voids the mirrored names with their cursors, so `site/sessions.py` takes the name for new
  and applies `start` again. K24 and SI8 share this cause.
- **Suggested fix, not tried:** keep the agents' names from a void report, and give them empty cursors.
- **Test:** `tests/known_issues/test_site_rebuild.py::test_existing_name_skips_nothing_after_a_reissue_and_rebuild`,
  expected to fail.
