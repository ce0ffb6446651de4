# CO2: a hub forgot a damaged replica whose add had not arrived

- **Found by** a model tester, on real processes.
- **Symptom:** 4 and 8 of 20 segments kept one copy while all checks passed, and one wipe lost them.
- **Cause:** a cut-off hub deleted the missing row as unlisted, although it had reached no hub. Its partner stayed settled,
  and the census ignored single copies.
- **Fix:** an unlisted row is deleted only once every member has answered, and the
  [census](hu3-unnoticed-single-copies.md) covers single copies.
- **Test:** `tests/simulation/test_single_copies.py::test_cut_off_hub_keeps_the_row_of_a_missing_replica_whose_add_has_not_arrived`.
- **Cost:** while a member is down, the row of an interrupted upload counts as a segment that lacks copies.
