# What a review of the unsimulated code found

The simulator replaces disks, HTTP, the process life cycle and the blocking client, and it trusts SQLite. We read those
parts, and then used real processes. Each symptom below was reproduced before its fix; `tests/robustness/` has the tests.

| Symptom | Cause | Fix |
|---|---|---|
| **P1:** a repeated `flush` succeeded although its segments were lost | It forgot its IDs before the site had answered. It also kept only the latest 4,096. | An ID is kept until it is confirmed or reported. |
| **P1:** `flush` succeeded with segments queued | After a database loss, outbox files belonged to no agent. | They count for every agent. |
| **P2:** no repair after `segments/` was deleted on a stopped hub | Only the daily scrub compared rows with files. | Each start compares them, without reading a file. |
| Transfers kept failing after `cache/` or `segments/` was deleted on a running node | Only a start created the directories. | The node watches four inodes, and reopens its directory. |
| **P3:** handed twice as unseen after `catalog.db` was restored beside a newer WAL | SQLite replays a WAL over any database file, so the commit count looked current. | An epoch in the file's header pairs the two. |
| **P3:** the same after `rsync -rc --inplace` | It skips the empty `identity`, and writes `marker` as the node would. | The marker records when it was written. |
| **P3:** the same after a `cursors` row was lost. Damaged `streams`, `cursors` or `node_state` rows crashed the node at its start. | Only `records` had checksums. | Each start verifies a checksum of these tables, and recovers on a mismatch. |
| **P3:** a commit skipped segments after `id_index` rows were lost | Unyielded IDs that the index did not know were ignored. | The commit waits for the audit's repair. |
| **P3:** `commit` after a `KeyboardInterrupt` skipped a segment | It counted as yielded before its object was built. | Marking it is the iterator's last step. |
| **P3:** after a site rebuild, a running agent learned segments twice despite `state_dict` | The new session started at the last commit. | The process also sends what it has yielded since. |
| An iterator that had raised looked exhausted, with `pending_count` 0 | A generator ends with its first exception. | The iterator starts a new one. |
| `pending_count` was 0 after a site restart | The scan was in memory only. | The site scans again. |
| Pulls from threads raised `KeyError` or `ValueError` | The session had no lock. | It has one. |
| `timeout=math.inf` raised `OverflowError` | The whole deadline was one socket timeout. | One attempt waits at most 60 s. |
| `status` counted segments twice after an index repair | Restored adds were added to the totals again. | They are not. |

**No fault found:** restores by `cp -a`, `cp -r`, `tar` (of a running node too), `rsync -a` and of `catalog.db` alone; a
truncated database, zeroed pages, a deleted WAL, deleted `gaps` rows; abandoned iterators, `timeout=0`, checkpoints
through JSON, and 5,000 mappings. To keep the suite quick, most of these restores are not in it.

**Left open.** Lost `id_index` rows are found only by the audit. Until then the node does not know those IDs, and a site
accepted a pruned one into its outbox. A checksum of that table would make each start read the whole index.
