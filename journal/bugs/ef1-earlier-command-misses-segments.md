# EF1: An earlier command's prune by time missed segments, and exited with 0

- **Found by:** a model tester, on real processes. The fix for [one fast hub clock](ra1-site-clock-decides.md) had caused it.
- **Symptom:** with one slow hub clock, `prune --since` of `91a5c58` pruned 3 of 6 segments at upgraded hubs.
- **Cause:** hubs omitted segments of uncertain time, and only the new command asked for those.
- **Fix:** the command sets `ListSegments.may_omit_uncertain`. Without it, a node refuses a page that omits a possible
  match. Listing those instead would let the earlier command destroy misdated segments. The search for segments that only
  removed hubs listed had the same omission, and now names them; that part has no test.
- **Test:** `tests/network/test_unheard_clocks.py::test_hub_refuses_an_earlier_commands_time_range_that_omits_a_possible_match`.
- **Cost:** one optional field, which earlier releases ignore. An earlier command prunes nothing by such a range, also
  with `--older-than`, which a hub cannot tell from `--until`.
