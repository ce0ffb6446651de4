# CL10: publishing a saved segment again made it `queued`

- **Found by** a model tester, on real processes. A model wrote the fix.
- **Symptom:** with one of two hubs down, repeats reverted receipts and filled the outbox.
- **Cause:** a receipt named only a segment, so it had the latest publication's status. Repeats shared `outbox_size`.
- **Tried and undone:** 281d80a cached a repeat of a listed segment, and let receipts prefer the catalog. That confirmed
  segments without a replica and lost them (RC1, RC2), and failed on a full cache (RC7).
- **Fix:** [receipts name a publication](../receipt-ids.md), and repeats have their own `outbox_size`.
- **Test:** `tests/simulation/test_repeated_publications.py`.
- **Cost:** the outbox can take twice `outbox_size`; the limit of 100,000 entries is shared. Each repeat takes one more
  commit, and a row until the segment is pruned. Two optional protocol fields.
- **Limit:** while no hub can save, a site cannot tell a redundant repeat from the only intact copy. So the repeat itself
  is `queued`, needs durable space, and delays its agent's `flush`.
- **Open:** a request without `receipt_ids` names no publication, so it still gets the latest one's status.
  `tests/known_issues/test_own_repeats.py` shows it.
