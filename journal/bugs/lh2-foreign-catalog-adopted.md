# LH2: Accepting a loss adopted another network's catalog

- **Found by:** a model tester, on real processes. A model wrote the fix.
- **Symptom:** a hub was given another network's catalog without `node_state`, and its peer's catalog was damaged too. The networks had
  one segment in common. After the acceptance, a prune of the other network deleted a saved segment at both hubs.
- **Cause:** the first fix of [HD6](hd6-accepted-loss-of-unverifiable-catalog.md) took one stored segment as proof of the owner. A
  segment's ID depends only on its content.
- **Fix:** that rule is removed. The catalog must name this hub as its owner, or name none and share a stream with the hub's new
  catalog. Stream IDs are random. Comparing the hub's token hash was suggested, but by reading, a provisioned credential is in no record.
- **Test:** `tests/network/test_catalog_salvage.py::test_accepted_loss_ignores_a_foreign_catalog_whose_owner_is_unreadable`.
- **Cost:** if `node_state` is unreadable and no peer supplies a stream, accepting the loss drops the records again. That is part of HD6.
