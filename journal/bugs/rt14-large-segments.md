# Large segments were neither saved nor pruned (open above a tenth of a cap)

- **Found by:** A model tester.
- **Symptom:** With segments of a tenth of the cap, the tenth was never saved. Under the failed fix below, simulator seed 427
  also stalled within the tolerance, with segments of a twentieth of the cap.
- **Cause:** A prune needed a total that no admissible upload could reach.
- **Failed fix:** A refused upload of over 7.5% of the hub's cap counted towards the limit as if it were saved. That
  pruned below the limit for [invalid](rk3-invalid-upload-prunes.md), [abandoned](rl4-abandoned-upload-prunes.md) and
  [unsavable](rl5-unsavable-upload-prunes.md) uploads. Those losses are worse than the stall, so it was undone.
- **Fix:** For up to 60 s after a hub refuses an upload for its cap, the 2.5% tolerance does not apply
  ([if that admits it](rm1-refusal-prunes-tolerance.md)). That frees the whole
  transit space, and counts only saved segments. A lower limit would have pruned at the upgrade.
- **Test:** `tests/simulation/test_full_network.py::test_segments_that_exceed_the_transit_space_are_saved`.
- **Cost:** A segment above a tenth of a cap can stay queued until the caps are raised or segments are pruned. The test's
  cases for that are expected to fail.
