# OP6, AC11: a restore uploaded a discarded segment

- **Found by** two model testers, on real processes.
- **Symptom:** after merged backups or two restores, a recalled segment was listed.
- **Cause:** a discard that the database had was taken to be earlier than every file.
- **Fix:** every start and recovery applies all known discards to the publications that they name.
- **Test:** `tests/safety/test_discard_order.py::test_every_combination_of_backups`.
- **Cost:** see [the design](../discard-order.md).
