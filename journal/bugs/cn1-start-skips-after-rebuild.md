# CN1: an existing agent skipped segments after a reissue and rebuild

- **Found by** a model tester, on real processes at `91a5c58`.
- **Symptom:** an agent without a checkpoint reopened with `start="now"`, and got none of the 20 segments that were
  saved meanwhile.
- **Cause:** `site reissue` voided the mirrored names with their cursors, so the site applied `start` again.
- **Fix:** a hub keeps the names of every report that it has stored, and a recovered site ignores `start` for them.
  Taking names only from the last report would let a forged one omit a name. Creating cursors for them would let it
  exhaust the limit of agents.
- **Test:** `tests/safety/test_site_reissue.py::test_existing_name_skips_nothing_after_a_reissue_and_rebuild`.
- **Cost:** a name that was removed before the reissue also gets everything, until `rewind()`. A hub keeps the first
  10,000 names of a site, and those of its latest report. It needs one upgraded hub.
