# A failed kit reissue locked the operator out

- **Found by:** A model tester.
- **Symptom:** A `kit reissue` failed with its record on one hub. After its retry and a further reissue, that hub
  returned. All hubs then refused the kit and accepted a replaced token.
- **Cause:** Records were ranked by the earliest replacement time, so the failed record beat the retry and its
  descendants.
- **Fix:** The merge follows the replacements of a token, whichever record introduced it. A replacement is provisional
  until the kit file holds its token, so a retry with another token wins too. See [the design](../setting-order.md).
- **Test:** `tests/catalog/test_setting_merges.py`, and `test_abandoned_operator_token_loses_to_the_confirmed_one` in
  `tests/simulation/test_change_order.py`.
- **Cost:** A second request and record for each reissue, and new optional fields.
