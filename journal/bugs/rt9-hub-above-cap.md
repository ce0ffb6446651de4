# A hub stayed above its new cap

- **Found by:** A model tester.
- **Symptom:** It kept 10.6 MB under a cap of 2 MB. In another run, a hub's replicas and cache grew above its cap.
- **Cause:** Repair kept a holder as a target whatever its cap. It also downloaded into the cache, whatever the space.
- **Fix:** The hub moves its excess to hubs with space. Repair now downloads into space that it has reserved under the
  cap.
- **Test:** `tests/simulation/test_full_network.py::test_hub_above_its_new_cap_moves_only_the_excess_to_other_hubs`, and
  `test_repair_does_not_take_a_hub_above_its_cap`.
- **Cost:** The transfers of the excess.
