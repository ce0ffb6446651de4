# Tombstone collection

**Problem.** At 26 million prunes a year, tombstones cannot keep their add records, yet a pruned ID must be refused by
whatever offers it again. An ID depends only on content, so a re-upload is indistinguishable from a new segment unless
something remembers the ID.

`python -m experiments.tombstones` runs three policies on a model of three hubs. "Yes" means that the segment is listed
again on a hub that had applied its prune.

| Policy | A hub is away for 11 days | A backup is restored | An old outbox retries | Kept for each ID |
|---|---|---|---|---|
| Timer: forget after 10 days | yes | yes | yes | nothing |
| Causal stability: forget once every member has acknowledged | no, but nothing is collected meanwhile | yes | yes | nothing |
| Compaction: keep the bare ID | no | no | no | 32 bytes and an index entry |

A longer timer only moves the first column. Stability fails because a backup is behind its own acknowledgement, and an
outbox is not a member; making sites members would let one offline hospital stop all collection, and would still not
cover backups.

**Choice: compaction.** `tests/network/test_pruning.py` runs these scenarios, and more, on real processes.

**Layout.** An index keyed by the whole ID would store it twice, and exceed the budget of 64 bytes. The index holds a
6-byte prefix and the position of the record; a hit is confirmed against the record itself, so a collision costs one read
and never a wrong answer. docs/capacity.md has the measured size.
