# K18: a node adopted another network's 0.1.0 segment files

- **Found by:** a model, by reading the limits in the manual.
- **Symptom:** a site became ready with the outbox of another network, if the directory had no database.
- **Cause:** release 0.1.0 wrote no `owner` file, and the files were compared only with a database that had content.
- **Fix:** a node refuses to start on segment files without an owner if its database is missing or empty, until the
  operator writes the `owner` file or moves the files away.
- **Test:** `tests/robustness/test_ownership.py::test_segments_without_an_owner_or_a_database_need_confirmation`.
- **Cost:** one manual step for a node that lost its database before its first start with 0.2.0.

## Beside a damaged database

Such files were still adopted. A site now adopts them only if `damaged.db` shows its own agents' token, and otherwise asks
for the same manual step (`test_site_adopts_an_unowned_outbox_only_beside_its_own_damaged_database`). A hub still keeps them,
because it lists no replica of an unknown site, and `status --check` names them.

## Open

Beside a database of 0.1.0, a site accepts another network's `segments/`, and so queues its files. The
expected failure is in `tests/known_issues/test_foreign_data.py`; it calls the start's check on
a simulated site with the files of the 0.1.0 fixture. The [other undetected cases](../../docs/guarantees.md#snapshots) have
no expected failure. No fix was attempted for any of them.
