# HD6: Accepting a loss drops the readable records of a catalog whose `streams` cannot be verified

- **Found by:** a model tester, by reading. A model reproduced it on real processes and wrote the fix.
- **Symptom:** with the page of `streams` or `node_state` zeroed at both hubs, accepting the loss did not restore the listing.
- **Cause:** `read_streams` needs the table, and the owner and table checksum from `node_state`. Without them it returns no stream.
- **Fix:** the hub reads the stream IDs from the table's unique index, and takes each stream's last
  [intact record](mh1-damaged-position-raises-inferred-head.md) as its head. The records keep their dots, so cursors stay valid. The catalog must
  [prove its network](lh2-foreign-catalog-adopted.md), and its records are merged [before any acceptance](lh1-acceptance-order.md).
- **Test:** `test_accepted_loss_keeps_the_records_and_their_dots_without_a_table` and
  `test_accepted_loss_ignores_a_foreign_catalog_whose_owner_is_unreadable` in `tests/network/test_catalog_salvage.py`.
- **Cost:** one more query for each stream in each attempt to end such a recovery. Not measured.

## Given up

If the index is lost too, nothing says which stream a record belongs to. Records under new dots would be delivered again as
unseen; that was not coded. The fix also fails, by reading, if the first page is damaged or a sector cannot be read at all, and for a stream
whose last page of records is damaged. A hub without `node_state`, to which no peer supplies one of its streams, cannot tell its catalog from
another network's, whose prunes and credentials it must not adopt. Accepting a stored segment as evidence was tried, and caused LH2.
`tests/known_issues/test_catalog_damage.py` shows the lost index and the lost owner.
