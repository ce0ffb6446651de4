# EH2: a removed hub that nobody could dial wrote prunes and settings

- **Found by** a model tester, on real processes. It was a regression from the fix of K1.
- **Symptom:** of four hubs, one missed a removal and started without its informed peers. The old admin kit pruned four
  segments through the removed hub, and the prune spread after the partition.
- **Cause:** a signature proves a key, which a removed hub keeps. The listener took it for proof of membership.
- **Fix:** two hubs store a confirmed removal. So a signature counts only while all members but one, apart from the
  listener and the signer, have reported their removals within 5 s, and none names the signer. A recovering hub gives no
  report, and needs all of them. Requests now carry `removed_hubs`, as responses did.
- **Rejected, by reasoning:**
  - Checking only before the first sync. A running hub that is cut off has the same hole; the test shows it.
  - Requiring the others' records instead of their reports. Several diallers of one listener would wait for each other.
  - Requiring all reports while the listener's disk is unconfirmed. It is unconfirmed after every restart, and relayed
    answers need a sync first, so K1 would return for three hubs with a single dialler or with one hub down.
- **Tests:** `tests/security/test_removed_hubs.py`; the topologies in `tests/simulation/test_one_way_links.py`.
- **Cost:** one optional field in `sync`. With four or more hubs, a listener that has no direct contact with two other
  members takes settings and prunes only from hubs that it dials. If it dials none, it takes no copies after a restart.
  That includes four hubs with a single dialler: the listener sees exactly what it sees in this bug.

## Given up

The argument fails if fewer than two remaining hubs that the listener knows still store the removal: they were added or
rolled back meanwhile, or the removed hub itself confirmed the record. If the listener also reaches no informed hub, it
sees the same messages as in K1 with at most one hub down, where it must accept. A report can also be 5 s old.
This remainder belongs to [K12](k12-removed-hub-records.md), and has an expected failure in
`tests/known_issues/test_withdrawn_credentials.py`.
