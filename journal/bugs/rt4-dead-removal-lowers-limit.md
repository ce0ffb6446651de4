# Removing a dead hub lowered the limit

- **Found by:** A model tester.
- **Symptom:** 36 of 125 segments were pruned before the replacement started.
- **Cause:** The automatic consent overwrote the record that was to keep the limit.
- **Fix:** The removal is marked as dead, and an automatic reduction keeps that hub's cap.
- **Test:** `tests/simulation/test_cap_consent.py::test_replacement_of_a_dead_hub_neither_lowers_nor_raises_the_limit`.
- **Cost:** Without a replacement, there is no headroom for another loss until the removal is repeated with
  `--allow-shrink`.
