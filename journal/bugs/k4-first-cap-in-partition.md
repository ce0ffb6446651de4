# A first cap on partitioned hubs counted as consented

- **Found by:** The project's own journal or history admitted it, and a model tester reproduced it.
- **Symptom:** 13 of 50 segments were pruned.
- **Cause:** A hub took its own empty catalog for an empty network.
- **Fix:** The exception is deleted. First caps need the same agreement as any lower cap.
- **Test:**
  `tests/simulation/test_cap_consent.py::test_first_cap_of_partitioned_hubs_that_list_no_segment_has_no_consent`.
- **Cost:** A new network that filled up before all its hubs had once been connected needed `--allow-shrink`. Seed 552 stalled so,
  after one of three hubs was cut off 1.2 s after the start.
- **Second fix:** A network without a limit or a removed hub adopts one when all members but one confirm. Two members store each
  add, so their total is complete. No hub confirms while a peer that it has ever met has yet to answer its rollback check.
  Tests: `test_new_network_that_fills_before_its_last_hub_has_connected_keeps_saving` and
  `test_first_limit_awaits_an_offline_hub_that_can_reveal_a_rollback`, in the same file.

## Given up

Two missing hubs can have saved any amount together, so no limit is known to be harmless. If the segments exceed the limit when
they connect, saving needs a prune of segments that were saved before the caps were known, which is the loss above. Trusting a cap
from a hub's first start was rejected on paper: two late hubs with mistaken caps would prune what three others had saved.
`tests/known_issues/test_storage_caps.py` shows the remainder.
