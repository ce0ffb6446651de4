# RA1 and RA5: one site's clock decided the bounds of the time

- **Found by** a model tester, on real processes. The fix for CO1 and OT7 had caused both.
- **Symptom:** with most sites down, one fast site dated all segments 20 days late, so `prune --since` destroyed earlier ones.
  One slow site silently disabled `--older-than`.
- **Cause:** with few readings, the bounds were the extremes of all of them.
- **Fix:** the bounds stay within the hubs' readings.
- **Test:** `tests/network/test_unheard_clocks.py::test_one_site_clock_does_not_overrule_hubs_that_agree`.
- **Cost:** the bounds need one right clock among the hubs that are heard.
- **Still open:** one fast *hub* clock has the same effect (`tests/known_issues/test_fast_clocks.py`). A suggested fix is to store
  both bounds in each add, and to prune only what is certain to match.
