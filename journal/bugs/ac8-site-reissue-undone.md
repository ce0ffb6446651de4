# An earlier site reissue undid a later one

- **Found by:** A model tester.
- **Symptom:** Two reissues were made on opposite sides of a partition. Afterwards the token of the first worked.
- **Cause:** Both got the same epoch, and the first one's join had the higher version.
- **Fix:** The epoch is a hybrid logical timestamp that the command sets. See [the design](../setting-order.md).
- **Test:** `tests/security/test_command_order.py` and `tests/simulation/test_change_order.py`.
- **Cost:** An optional request field. Until its upgrade, a hub shows `site add` as `site reissue` in the audit log.
