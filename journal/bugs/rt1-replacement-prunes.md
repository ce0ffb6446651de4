# A hub's death while a smaller one joined caused a prune

- **Found by:** A model tester.
- **Symptom:** 63 of 80 segments were pruned.
- **Cause:** With one storing hub the limit was infinite, so the removal looked harmless. The new hub's cap then counted
  as a raise.
- **Fix:** The limit is a recorded number, which neither step lowers. See [the design](../storage-caps.md#consent).
- **Test:** `tests/simulation/test_cap_consent.py::test_death_of_a_hub_while_a_smaller_one_joins_keeps_the_limit`.
- **Cost:** A new setting type, which earlier releases store and relay.
