# FC2: discarding a repeat makes the receipts of a saved segment fail

- **Found by** a model tester, on real processes, in a retest of the fix of RC1.
- **Symptom:** A second agent repeats a saved segment in an outage, and the repeat is discarded. The first agent's receipt
  and `flush` raise `NotFoundError`, although two hubs have the segment.
- **Cause:** A repeat sets all rows of the segment in `publications` to `unknown`, and only an upload resets them.
  `GetReceipts` names a segment, not a publication, so the site cannot distinguish the two receipts.
- **Fix and cost:** Those of [CL10](cl10-repeat-reverts-saved.md).
- **Test:** `test_receipt_stays_saved_after_the_discard_of_a_repeat_by_another_agent`, in
  `tests/simulation/test_repeated_publications.py`.
