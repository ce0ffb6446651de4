# Both sides of a partition pruned the excess

- **Found by:** The project's own journal or history admitted it, and a model tester reproduced it.
- **Symptom:** 40 segments were pruned for an excess of 20.
- **Cause:** Any second hub could confirm, and the sides had different cursors. The simulator's oracle judged each prune
  alone, and also counted pruned segments as live.
- **Fix:** A majority stores the victims first. See [the design](../storage-caps.md#who-prunes). The oracle now
  subtracts applied and concurrent prunes.
- **Test:**
  `tests/simulation/test_cap_prunes.py::test_sides_of_a_partition_that_prefer_different_victims_prune_the_excess_once`.
- **Cost:** Without a majority of upgraded, active hubs nothing is pruned, so full hubs refuse uploads. Three hub routes
  replace two.
