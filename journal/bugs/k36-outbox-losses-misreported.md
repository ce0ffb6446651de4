# K36: outbox losses were reported wrongly, or only once

- **Found by** a model that read the documents and the journal.
- **Symptom:** a crash during `publish` was reported as a loss. The site forgot a file that was lost with its database.
- **Cause:** the only witness was a row that committed before the file was named.
- **Fix:** the row and a record are written after the name, and before the receipt.
- **Test:** `tests/safety/test_discard_order.py::test_crash_before_the_receipt_is_no_loss`, `test_loss_of_a_file_and_the_database_is_reported`.
- **Cost:** see [the design](../discard-order.md).
