# A failed kit reissue undid later commands

- **Found by:** A model tester.
- **Symptom:** The record of a failed `kit reissue` arrived before the retry. A site that had been resumed since was
  suspended again, and two added hubs drained and were removed. The retry reported nothing.
- **Cause:** A provisional replacement already voided the old token's grants, and its confirmation ratified none.
- **Fix:** Only the confirmation voids them, and it ratifies those that its hub knows. So the command now fails if no
  upgraded hub remains to confirm. See [the design](../setting-order.md).
- **Test:** `test_failed_replacement_that_arrives_before_its_retry_voids_no_later_grant` in
  `tests/simulation/test_change_order.py`.
- **Cost:** A thief's grant at uninformed hubs is ratified if it arrives before the confirmation, like one that was made
  before the command. Hubs of earlier releases still void at the provisional record.
