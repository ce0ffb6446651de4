# A failed `kit reissue` of an earlier release beat its retry (partly open)

- **Found by** a model tester, by reading. It was then reproduced on real processes, with the command of `91a5c58`.
- **Symptom:** the failed record returned after a retry with another token, and all hubs then refused the retry's token.
- **Cause:** such a command asks for no provisional record, so its record ranked as the earlier *completed* replacement.
- **Fix:** an upgraded hub always stores the replacement as provisional. For such a command it confirms that itself, once two
  hubs store it. After a failure, that command completes a reissue merely by using the token in `admin.toml.next`. So any
  request with the token also confirms it; otherwise a thief's later replacement would win.
- **Test:** the two tests with `an_earlier_command` in their names, in `tests/simulation/test_change_order.py`.
- **Cost:** an optional field, and a second record for each such reissue.

## Given up

A hub of an earlier release writes the same record whether the command then succeeds or fails. If it succeeded, the record
must beat a later replacement of the same token, which may be a thief's. If it failed, it must lose to that later one. The
hubs have the same records in both cases. The same holds if an earlier command fails only after an upgraded hub has stored
its confirmation. Keeping `admin.toml.next` avoids both, because the retry then has the same token.
