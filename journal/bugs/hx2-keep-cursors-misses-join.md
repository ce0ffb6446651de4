# HX2: `--keep-cursors` at a hub that missed the site's join voided the cursors

- **Found by** a model tester, on real processes.
- **Symptom:** the command exited with 0, and 5 of 5 committed segments came again.
- **Cause:** [the check of the hub's credential](go4-keep-cursors-revives-void-report.md) compared epochs, and a join keeps
  the epoch of its invitation. The hub did not know the token whose report it was to keep.
- **Fix:** the hub must have the winning record of the credential, by the comparison that confirms an ordered change.
- **Test:** the test with `missed_a_join` in its name, in `tests/security/test_command_order.py`.
- **Cost:** the command is refused at such a hub until it has synced.
