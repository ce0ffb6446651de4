# HD2: A damaged hub and an added hub wait for each other

- **Found by:** a model tester, on real processes. A model wrote the fix.
- **Symptom:** one hub's catalog was damaged while another was being added. Both stayed `recovering`.
- **Cause:** the [salvage](../catalog-salvage.md) took every recovering peer for a second loss, also one in its first recovery.
- **Fix:** an added hub reports `is_joining` during its first recovery, once its peers have shown no earlier disk of it. At
  least one of them must not be recovering. A joining hub counts as intact.
- **Not chosen:** the credential's `has_started`. Peers set it at the first sync, before the recovery ends.
- **Test:** `test_damaged_hub_and_added_hub_recover` and `test_damaged_hub_waits_for_the_operator_if_an_added_hub_was_wiped`
  in `tests/network/test_catalog_salvage.py`.
- **Cost:** one message field with a default. An added hub of an earlier release still counts as a second loss.
