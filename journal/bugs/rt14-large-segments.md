# Large segments were neither saved nor pruned

- **Found by:** A model tester.
- **Symptom:** With segments of a tenth of the cap, the tenth was never saved. Under the failed fix below, simulator seed 427
  also stalled within the tolerance, with segments of a twentieth of the cap.
- **Cause:** A prune needed a total that no admissible upload could reach.
- **Failed fix:** A refused upload of over 7.5% of the hub's cap counted towards the limit as if it were saved. That
  pruned below the limit for [invalid](rk3-invalid-upload-prunes.md), [abandoned](rl4-abandoned-upload-prunes.md) and
  [unsavable](rl5-unsavable-upload-prunes.md) uploads. Those losses are worse than the stall, so it was undone.
- **Second failed fix:** A refusal suspended the 2.5% tolerance. That helped only up to a tenth of a cap, and
  [pruned for unsaved uploads](rm1-refusal-prunes-tolerance.md).
- **Fix and cost:** The retry is [saved above the cap](../storage-caps.md#space-for-an-upload). A segment that exceeds the limit
  or the second largest cap stays queued, because no prune would let two hubs keep it.
- **Test:** `tests/simulation/test_full_network.py::test_segments_that_exceed_the_transit_space_are_saved`.
