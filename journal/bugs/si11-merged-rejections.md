# SI11: a restore merged rejections beyond their limit

- **Found by** a model tester, on real processes at `91a5c58`.
- **Symptom:** `status` failed to decode 1,100 rejections, and hubs refused the site's report.
- **Cause:** a recovery united two sets, and kept pruned IDs.
- **Fix:** it drops pruned IDs. Up to 3,000 live ones stay in effect, and a status has the reasons of at most 1,000.
- **Test:** `tests/safety/test_site_rebuild.py::test_restore_keeps_rejections_within_their_limit`.
- **Cost:** none.
