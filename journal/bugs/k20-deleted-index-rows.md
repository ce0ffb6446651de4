# K20: a site without its index rows accepts a pruned segment (partly open)

- **Found by:** a model reviewer.
- **Symptom:** after `DELETE FROM id_index`, a site queued a pruned segment. Hubs still refuse it.
- **Cause:** only the audit compares the index with the records.
- **Narrowed:** with Python's `sqlite3` on the file of a running, stopped or killed site, the site refuses the segment:
  the changed pages fail their checksums (`tests/robustness/test_external_catalog_writes.py`).
- **Open:** a deletion that keeps the checksums valid, by a program that uses replayhub's VFS or, by reading,
  one that leaves its commit in the write-ahead log of a stopped node. Checking the index of all prunes at each start
  would cover a stopped node, but delays the start in proportion to the number of pruned IDs.
- **Test:** `tests/known_issues/test_catalog_damage.py`, expected to fail.

## Given up

No disk fault or crash keeps the checksums valid, so this takes a program that edits the catalog. No check can exclude
that: the same program can delete the prune record and lower its stream's head, which leaves the state of a site that has
yet to receive the prune. Hubs refuse the upload in both cases.

**Failed attempt:** each publication also searched the prune records themselves, with SQLite's `instr`. The test passed. But with
a million pruned IDs, each publication then blocked the site's event loop for 69 to 74 ms of CPU time (4 calls, on a loaded machine),
and prune records are never deleted.
