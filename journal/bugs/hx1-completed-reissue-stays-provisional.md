# HX1: an old admin kit beat a `kit reissue` that had exited with 0

- **Found by** a model tester, on real processes, in the first fix of [the operator's lock-out](operator-lock-out.md).
- **Symptom:** a `kit reissue` of `91a5c58` failed at an upgraded hub, and its retry exited with 0. The old kit then added a
  site, or replaced the token, at two uninformed hubs. Both stayed in effect, and the new kit got 401 everywhere.
- **Cause:** the record stayed provisional. The retry only reads with the new token, and the hub that it reached had no peer
  to store a confirmation with, or ran an earlier release.
- **Fix:** that fix is undone, so the record of an earlier command is final again. Making the read wait for its confirmation
  was not tried, because a hub of an earlier release would still answer it.
- **Test:** `test_reissue_that_an_earlier_command_completes_by_using_its_token_beats_a_later_one` in
  `tests/simulation/test_change_order.py`.
- **Cost:** the lock-out is open again for earlier commands. It needs a retry without `admin.toml.next`, against the manual,
  whereas HX1 gave the network to a leaked kit although the operator followed it.
