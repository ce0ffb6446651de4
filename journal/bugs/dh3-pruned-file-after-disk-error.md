# DH3: a pruned segment's file stayed on a hub after a temporary disk error

- **Found by** a model tester, on real processes at 9e916e8.
- **Symptom:** The file was still there 75 s after the directory's repair, and `status --check` passed.
- **Cause:** Once two other hubs held the segment, the hub deleted the row of its unreadable file, and a prune only updates
  rows. A verification could also turn a pruned row into a missing one.
- **Fix:** The table `abandoned_files` records such a file in the transaction that deletes its row, and a prune queues it for
  deletion. A verification changes only held rows. Keeping the missing row was rejected, because it would block a drain; so
  was an unlink of every pruned ID on every hub, for its cost.
- **Test:** `tests/simulation/test_disk_errors.py::test_prune_deletes_an_unreadable_file_whose_replica_was_abandoned`.
- **Cost:** One more table in a hub's database, and two statements for each batch of prunes.

## Repeated repairs

The tester also counted 236 failed repairs in 23 s: the back-off ended with the deleted row, and the holders requested a new
one at once. After a disk fault, the hub now ignores such requests for 10 s, unless the segment has fewer than two copies
(`test_repair_into_an_inaccessible_directory_backs_off`). A third copy's move to its home can therefore take 10 s longer.
