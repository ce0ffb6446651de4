# A hub kept a replaced admin token after its upgrade

- **Found by:** A model tester.
- **Symptom:** After a `kit reissue` during the upgrade, the hub that was upgraded last ignored every later reissue.
- **Cause:** 0.1.0 copied the record into `node.json` without `succession`, and that copy outranked the record and its
  successors. A copy without `authorization` likewise made a void grant valid.
- **Fix:** Of two copies of one record, the longer wins. See [the design](../setting-order.md).
- **Test:** The `test_copy_without_*` tests in `tests/catalog/test_setting_merges.py`.
- **Cost:** None.
