# FC2: discarding a repeat makes the receipts of a saved segment fail

- **Found by** a model tester, on real processes, in a retest of the fix of RC1.
- **Symptom:** A second agent repeats a saved segment in an outage, and the repeat is discarded. The first agent's receipt
  and `flush` raise `NotFoundError`, although two hubs have the segment.
- **Cause:** A repeat sets all rows of the segment in `publications` to `unknown`, and only an upload resets them.
  `GetReceipts` names a segment, not a publication, so the site cannot distinguish the two receipts.
- **Open:** No fix was attempted. The error now says "not confirmed as saved" instead of "not saved". A fix needs the
  publication in `GetReceipts`, or a check of the replicas by hubs. Undoing the fix of RC1 is worse: a receipt would say
  `saved` although no node has the segment.
- **Test:** The expected failure `test_receipt_stays_saved_after_the_discard_of_a_repeat_by_another_agent`, in
  `tests/simulation/test_repeated_publications.py`. A fix must also delete the replicas in
  `test_only_an_upload_saves_a_repeat_whose_file_was_lost`, which expects the error while they are intact.
