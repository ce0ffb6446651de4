# AC1, SI6, OP2: a recovery deleted a segment that was published again after a discard

- **Found by** three model testers, on real processes.
- **Symptom:** the only copy was deleted after a restore or database damage, and `flush` succeeded.
- **Cause:** a discard that the database lacked was taken to be later than every file.
- **Fix:** a discard names one publication, whose record is copied with the outbox.
- **Test:** `tests/safety/test_discard_order.py::test_every_combination_of_backups`.
- **Cost:** see [the design](../discard-order.md).
