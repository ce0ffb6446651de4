# HD6: Accepting a loss drops the readable records of a catalog whose `streams` cannot be verified

- **Found by:** a model tester, by reading. A model reproduced it on real processes and wrote the fix.
- **Symptom:** with the page of `streams` or `node_state` zeroed at both hubs, accepting the loss did not restore the listing.
- **Cause:** `read_streams` needs the table, and the owner and table checksum from `node_state`. Without them it returns no stream.
- **Fix:** once the loss is accepted, the hub reads the stream IDs from the table's unique index, and takes each stream's last
  record as its head. Page checksums verify both, and the records keep their dots, so cursors stay valid. The owner may be
  unreadable, so the hub must also know one of these streams or store a segment that they list.
- **Test:** `test_accepted_loss_keeps_the_records_and_their_dots_without_a_table` and
  `test_accepted_loss_ignores_a_foreign_catalog_whose_owner_is_unreadable` in `tests/network/test_catalog_salvage.py`.
- **Cost:** at most one more read of the adds in each attempt to end such a recovery. Not measured. A foreign catalog with an
  unreadable owner would pass for the hub's own if it lists a segment that the hub stores too.

## Given up

If the index is lost too, nothing says which stream a record belongs to. Records under new dots would be delivered again as
unseen; that was not coded. The fix also fails, by reading, if the first page is damaged or a sector cannot be read at all, and for a stream
whose last page of records is damaged. A hub without any of the evidence above cannot tell its catalog from another network's, whose
credentials it must not adopt. `tests/known_issues/test_catalog_damage.py` shows the lost index.
