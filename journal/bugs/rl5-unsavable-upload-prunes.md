# RL5: A segment that fits only one hub's cap causes a prune

- **Found by:** a model tester, on real processes.
- **Symptom:** hubs of 3, 2, 2 and 2 MB held 2 MB, under a limit of 2.7 MB. An agent published 2.5 MB. It was never
  saved, but 19 of 20 segments were pruned.
- **Cause:** `UploadReceiver._record_refusal` compares the size with this hub's cap and with the limit, but not with a
  second hub's cap.
- **Fix:** an unsaved upload no longer counts towards the limit.
- **Test:** `tests/simulation/test_full_network.py::test_upload_that_no_second_hub_can_store_prunes_nothing`.
- **Cost:** [RT14](rt14-large-segments.md) is open again for segments above a tenth of a cap.
