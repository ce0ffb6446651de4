# GC4: a join that failed on a full disk used up its code

- **Found by** a model tester, on real processes.
- **Symptom:** with space again, a join in a new directory got "already used".
- **Cause:** the hub kept its claim of the invitation, although the write was rolled back.
- **Fix:** it releases a claim that no earlier request made. Joins of one site run one at a time.
- **Test:** `test_join_that_fails_on_a_full_disk_does_not_consume_the_code` in `tests/simulation/test_change_order.py`.
- **Cost:** none.
