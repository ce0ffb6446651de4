# Large segments were neither saved nor pruned

- **Found by:** A model tester.
- **Symptom:** With segments of a tenth of the cap, the tenth was never saved.
- **Cause:** A prune needed a total that no admissible upload could reach.
- **Fix:** A refused upload of over 7.5% of the hub's cap counts towards the limit as if it were saved. A lower limit
  would have pruned at the upgrade.
- **Test:** `tests/simulation/test_full_network.py::test_segments_that_exceed_the_transit_space_are_saved`.
- **Cost:** If that upload is then abandoned, up to its size was pruned early.
