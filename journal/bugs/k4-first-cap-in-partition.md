# A first cap on partitioned hubs counted as consented

- **Found by:** The project's own journal or history admitted it, and a model tester reproduced it.
- **Symptom:** 13 of 50 segments were pruned.
- **Cause:** A hub took its own empty catalog for an empty network.
- **Fix:** The exception is deleted. First caps need the same agreement as any lower cap.
- **Test:**
  `tests/simulation/test_cap_consent.py::test_first_cap_of_partitioned_hubs_that_list_no_segment_has_no_consent`.
- **Cost:** A new network that fills up before all its hubs have once been connected needs `--allow-shrink`.
