# RH3: an import undid a recall

- **Found by** a model tester, on real processes at d65e974.
- **Symptom:** After a confirmed recall, `hub import` exited with 0 and listed 5 segments of that site.
- **Cause:** A recall prunes only listed IDs, and only the removed hubs listed these.
- **Fix:** An unlisted segment needs `--allow-site` if its site is suspended or revoked, or if its access differs
  between the disk's catalog and the network's. That comparison needs no clock.
- **Second fix:** That missed a prune by selectors without a suspension. Once a hub was removed with
  `--abandon-last-copies`, each prune stores its selectors as a `PruneSelectors` setting, and the import names and skips
  their unlisted matches. A field in the prune record would not do, because a prune that selects nothing has no record.
  Earlier releases stored no selectors, so nothing can detect their prunes.
- **Test:** `tests/network/test_hub_import.py::test_segment_of_a_site_that_was_suspended_meanwhile_needs_the_flag`,
  and `test_segment_that_a_prune_by_selectors_missed_needs_the_flag`.
- **Cost:** After a suspension for another reason, the import needs the flag. So it does while two hubs are absent. After
  such a removal, each prune by selectors adds a setting, which earlier releases store and relay.
