# A restart made a rolled-back site forget which session was the later one

- **Found by** a model that read the code, and reproduced in the simulator.
- **Symptom:** an agent opened its name at a rolled-back site, which restarted before it reached a hub. After the recovery
  an earlier process owned the name, or the new one counted as removed.
- **Cause:** only the site's process knew that it had opened the session.
- **Fix:** a session that was opened on an unchecked disk is also later if the report lacks it and lists an older one.
- **Tests:** `test_open_before_the_start_fences_although_the_site_restarts` and
  `test_successor_inherits_nothing_if_the_site_restarts_before_its_start`, in `tests/safety/`.
- **Cost:** none. [HA1](ha1-second-restore-fences-owner.md) and [HA6](ha6-restart-forgets-open.md) corrected the rule.
