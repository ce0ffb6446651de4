# HC1: two hubs above their caps stopped all saving

- **Found by** a model tester, on real processes. The [cap overrun](../storage-caps.md#space-for-an-upload) had caused it.
- **Symptom:** with one of four hubs of 5 MB down, segments of 1.6, 1.6 and 3.5 MB left two hubs at 5.1 MB. No 10 kB segment was saved.
- **Cause:** the total was within the limit, no replica could move, and a hub above its cap reported that it accepted nothing.
- **Fix:** such a hub accepts retries for as long as an overrun is allowed, so the segments reach the prune threshold.
- **Test:** `tests/simulation/test_full_network.py::test_hubs_that_stay_above_their_caps_keep_saving_until_a_prune_is_due`.
- **Cost:** until that prune, the overrun can grow by what the segments lack to the threshold, and each upload needs a retry.
