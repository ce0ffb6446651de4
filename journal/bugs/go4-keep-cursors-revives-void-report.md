# GO4: `--keep-cursors` revived the cursors that a reissue had voided

- **Found by** a model tester, on real processes.
- **Symptom:** after a plain reissue at two hubs and `--keep-cursors` at the other two, an agent skipped 5 of 5 segments.
- **Cause:** the hub trusted the credential that it knew, and the later epoch won.
- **Fix:** the command needs all hubs but one, which show every confirmed reissue, and refuses a hub that lacks the latest.
- **Test:** `test_hubs_that_missed_a_reissue_do_not_keep_the_cursors_that_it_voided` in `tests/security/test_command_order.py`.
- **Cost:** `--keep-cursors` is refused while two hubs are down. The site's recovery waits for one of them anyway.
