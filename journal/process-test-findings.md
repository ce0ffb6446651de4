# What the tests on real processes found

The simulator ([simulator-findings.md](simulator-findings.md)) has no page cache, quarantine directory, HTTP server or
graceful shutdown. These faults were fixed while `tests/network` was written; the table follows their commits.

| Symptom | Cause | Fix |
|---|---|---|
| **P4:** a flipped bit reached agents that map cached files | The site had verified the file before the bit flipped on disk. | A file that is read back from disk is hashed again (9f25d51). |
| **P5:** recalled bytes stayed on disk | A prune ignored quarantined copies. | It deletes them too (fb806cc). |
| **P2:** a segment kept one copy until the next scrub | A download that found the file missing was served from a peer, and reported nothing. | It starts the repair (29464be). |
| A hub refused all uploads after one large one | The refused size decided whether it advertised room, and only another upload replaced that size. | The size expires (71ba636). |
| An upload waited 30 s for a silent hub while another had returned | Candidates were fixed at its start. | It fails once a retry has a better hub (bd05603). |
| A cache exceeded its size | Downloads reserved space after waiting for evictions, so several claimed the same space. | They reserve first (ae622c8). |
| An oversized upload was told to retry | It was refused as a full disk. | It is refused as too large (dc22ba5). |
| A traceback at shutdown | An abandoned long poll outlived the database. | Requests are cancelled first (1ee2957). |

## Faults of other systems

The 17 scenarios in `tests/regressions` found no fault in the product. To check that they can fail, we broke it in five
ways: a fixed origin, no second copy, "saved" before the add is on two hubs, eviction without vouches, and no
checkpoints. The matching scenario failed each time.

Two of our expectations were wrong, both because of hedging. An upload can leave three copies, and a throttled link
between hubs carries no upload unless the site is also cut off from the second hub.

## Does a fault prune more?

The first test used uploads that fit the caps, so it compared zero with zero. Now the same uploads, about four times
what four capped hubs keep, run in the simulator under three conditions. The table counts pruned segments.

| Segments in one cap | Uploads | Seeds | Healthy | 2/2 partition | Dead hub | Largest excess in a seed |
|--:|--:|--:|--:|--:|--:|--:|
| 26 | 130 | 16 | 94 to 97 | 95 to 99 | 95 to 99 | 3 |
| 53 | 240 | 3 | 171 to 174 | 170 to 173 | 172 to 173 | 1 |
| 107 | 600 | 2 | 455 to 456 | 455 to 458 | 456 to 457 | 3 |

So "no more" does not hold to the segment: the difference goes both ways. A prune also frees space on the segment's
other home, which may just have pruned for itself, so the count depends on timing. The test allows one segment per hub.

**A limit that remains.** With small caps, a dead hub stops uploads until it returns. Nobody enforces the dead hub's
limit, so by chance its share can outgrow the headroom of the others. They are then full, none exceeds its own limit,
and R10 lets none prune. Segments wait in the outboxes, and none is lost. With 107 segments in a cap, 5 of 5 runs
stopped; with 431, none of 3 did. That is about 4 GB and 17 GB at 40 MB a segment.

## Review of the oracle change in 86c1b3e

A reader who did not write it found the check as strict as before. No condition changed. The oracle now sees a superset
of the records, including those of requests that fail, and sees them earlier. Knowing a dot earlier cannot excuse a
missing copy, because copies are still counted in the hubs' committed databases. A hub changed to answer "saved" before
a peer stores the add fails seeds 0 and 1 with "the add lacks a copy", the check that had raised the false alarm.

## An outage reordered the outbox

A simulated partition pruned 102 of 130 segments, against 96 without it. The first guess was that a segment's two homes
remove the same excess at once, but pruning half of the excess at a time gave 101. Each failed upload also moved to the
end of the outbox, so the segments were saved, and later pruned, out of their order of publication. Restoring that order
after the first success gave 98. Over six seeds, neither a partition nor a dead hub now adds more than two.
