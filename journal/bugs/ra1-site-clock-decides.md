# RA1 and RA5: one site's clock decided the bounds of the time

- **Found by** a model tester, on real processes. The fix for CO1 and OT7 had caused both.
- **Symptom:** with most sites down, one fast site dated all segments 20 days late, so `prune --since` destroyed earlier ones.
  One slow site silently disabled `--older-than`.
- **Cause:** with few readings, the bounds were the extremes of all of them.
- **Fix:** the bounds stay within the hubs' readings.
- **Test:** `tests/network/test_unheard_clocks.py::test_one_site_clock_does_not_overrule_hubs_that_agree`.
- **Cost:** the bounds need one right clock among the hubs that are heard.

## One fast hub clock

- **Symptom:** with half of the nodes unheard, it dated segments late too, and `prune --since` destroyed them.
- **Fix:** if the bounds differ by over a minute, the add also stores `earliest_time`. A time range selects a segment only if it
  contains both times. `prune --since` and `--until` name the other candidates, and exit with 1.
- **Test:** `tests/network/test_unheard_clocks.py::test_prune_by_time_keeps_and_names_a_segment_of_uncertain_time`.
- **Cost:** an add grows by 1 byte, or by 9 with the time. The validators and decoders of 0.1.0 and 91a5c58 accept and ignore it,
  so the protection needs upgraded hubs for both the save and the prune. Those prunes scan the catalog twice.
- **Given up:** the late time itself, as for [CO6](co6-half-of-clocks-ahead.md#given-up).
