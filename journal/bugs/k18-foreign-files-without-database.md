# K18: a node adopted another network's 0.1.0 segment files (partly open)

- **Found by:** a model, by reading the limits in the manual.
- **Symptom:** a site became ready with the outbox of another network, if the directory had no database.
- **Cause:** release 0.1.0 wrote no `owner` file, and the files were compared only with a database that had content.
- **Fix:** a node refuses to start on segment files without an owner if its database is missing or empty, until the
  operator writes the `owner` file or moves the files away.
- **Test:** `tests/robustness/test_ownership.py::test_segments_without_an_owner_or_a_database_need_confirmation`.
- **Cost:** one manual step for a node that lost its database before its first start with 0.2.0.

## Given up

Files beside a *damaged* database are still adopted. A segment names no network, so that directory can be identical to
the node's own after damage, from which it must recover without a manual step.
