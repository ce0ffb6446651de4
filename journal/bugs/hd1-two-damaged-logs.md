# HD1: Two hubs silently lose the end of their write-ahead logs

- **Found by:** a model tester, on real processes. A model wrote the fix.
- **Symptom:** after a kill and one flipped bit in each `catalog.db-wal`, both hubs were ready, 0 of 9 saved segments were
  listed, and a pruned ID got 404.
- **Cause:** SQLite drops a log from its first damaged frame on. The hub saw only an outdated disk, overwrote the intact
  frames, and recovered from a peer that had lost the same records.
- **Fix:** before its first write, a hub compares the database's commit count with the one that a valid `marker` proves.
  If commits are missing, it copies the database to `damaged.db`, recomputes the checksums in the copy's log, and
  [salvages](../catalog-salvage.md) it. The tester's script now lists 9 of 9, and the pruned ID gets 410.
- **Not chosen:** moving the database instead of copying it. If the damaged frame is the latest version of `streams`, the
  whole log is less readable than its intact start, which the hub now keeps in use.
- **Test:** `test_hubs_salvage_the_commits_after_a_damaged_log_frame` and `test_hubs_without_their_logs_wait_for_the_operator`
  in `tests/network/test_catalog_salvage.py`.
- **Cost:** one copy of the catalog at that start. If the log is deleted or the copy does not fit, and a peer recovers too,
  the hub waits for the operator. A power loss can drop the recorded count, and then only a peer reveals the loss.
