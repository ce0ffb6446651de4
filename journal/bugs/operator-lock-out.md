# A failed `kit reissue` of an earlier release beats its retry with another token (open)

- **Found by** a model tester, by reading. It was then reproduced on real processes, with the command of `91a5c58`.
- **Symptom:** the failed record returned after a retry with another token, and all hubs then refused the retry's token.
- **Cause:** such a command asks for no provisional record, and such a hub writes none. So the record ranks as the earlier
  *completed* replacement, and voids the grants that the old token made since.
- **Test:** `test_failed_reissue_by_an_earlier_command_loses_to_a_retry_with_another_token` in
  `tests/simulation/test_change_order.py`, an expected failure.

## Given up

An upgraded hub stored every replacement as provisional, and confirmed that of an earlier command at the first request with
its token. That caused [HX1](hx1-completed-reissue-stays-provisional.md), which is worse, so it was undone.

An earlier command completes a failed reissue merely by using the token in `admin.toml.next`, at any hub of any release.
That leaves no record. If it did so, the first record must beat a later replacement of the same token, which may be a thief's.
If it did not, the first record must lose to that later one. The hubs have the same records in both cases.
Keeping `admin.toml.next` avoids the bug, because the retry then has the same token.
