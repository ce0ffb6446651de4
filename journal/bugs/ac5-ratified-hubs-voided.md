# A failed kit reissue expelled hubs with their segments

- **Found by:** A model tester.
- **Symptom:** Two hubs were added between a failed `kit reissue` and its retry. When the failed record arrived, both
  were removed, and saved segments became unreadable.
- **Cause:** The failed record won with its older list of ratified grants, and a void hub was removed without a drain.
- **Fix:** All records of the winning token ratify. A hub that is void nevertheless drains first, if it has ever
  started. See [the design](../setting-order.md).
- **Test:** `test_hub_added_after_a_failed_replacement` in `tests/catalog/test_setting_merges.py`, and
  `test_void_hubs_drain_before_their_removal` in `tests/simulation/test_change_order.py`.
- **Cost:** One record for each added hub. A void hub that has started keeps its token until it has drained.
