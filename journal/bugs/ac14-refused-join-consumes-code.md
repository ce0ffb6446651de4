# A refused join used up its code

- **Found by:** A model tester.
- **Symptom:** After a join was refused with "Nothing was changed", a join from a new directory got "already used".
- **Cause:** The hub claimed the invitation before it checked that it could write.
- **Fix:** It checks first.
- **Test:** `test_refused_join_does_not_consume_the_code` in `tests/simulation/test_change_order.py`.
- **Cost:** None.
