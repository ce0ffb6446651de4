# RH3: an import undid a recall

- **Found by** a model tester, on real processes at d65e974.
- **Symptom:** After a confirmed recall, `hub import` exited with 0 and listed 5 segments of that site.
- **Cause:** A recall prunes only listed IDs, and only the removed hubs listed these.
- **Fix:** An unlisted segment needs `--allow-site` if its site is suspended or revoked, or if its access differs
  between the disk's catalog and the network's. That comparison needs no clock. A prune by selectors without a
  suspension is still not detected, because a prune does not record its selectors.
- **Test:** `tests/network/test_hub_import.py::test_segment_of_a_site_that_was_suspended_meanwhile_needs_the_flag`.
- **Cost:** After a suspension for another reason, the import needs the flag.
