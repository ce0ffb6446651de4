# RL5: A segment that fits only one hub's cap causes a prune (open)

- **Found by:** a model tester, on real processes.
- **Symptom:** hubs of 3, 2, 2 and 2 MB held 2 MB, under a limit of 2.7 MB. An agent published 2.5 MB. It was never
  saved, but 19 of 20 segments were pruned.
- **Cause:** `UploadReceiver._record_refusal` compares the size with this hub's cap and with the limit, but not with a
  second hub's cap.
- **Suggested fix, not tried:** also bound `max_bytes` by the second largest of the current caps.
- **Test:** `tests/known_issues/test_cap_limits.py::test_upload_that_no_second_hub_can_store_prunes_nothing`, expected
  to fail.
