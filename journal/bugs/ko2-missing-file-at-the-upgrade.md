# KO2: A queued file that is missing at a site's first start after 0.1.0 is not reported

- **Found by:** a model tester, on real processes.
- **Symptom:** a queued file was deleted while its site was stopped for the upgrade. The segment was never listed, `flush` returned, and
  `status --check` and `doctor` exited with 0.
- **Cause:** 0.1.0 has neither `unsaved_segments` nor publication records. Its only trace is a row of `publications` with the status
  `queued`, which [is ignored](../outbox-losses.md).
- **Test:** `tests/known_issues/test_upgraded_outbox.py`, an expected failure.

## Given up

A model made the migration from format 1 insert a row into `unsaved_segments` for each `queued` publication that has no file, no
quarantined file and no stored discard. On real processes, that reported the deleted file (1 run).

It also reported a false loss (1 run; none without the change). 0.1.0 commits the row before it names the file. A site was killed between
the two while its hubs were down, so the publication failed without a receipt. After the upgrade, that agent's `flush` raised
`NotFoundError`. Once 0.1.0 has restarted and deleted the temporary file, such a row cannot be told from that of a deleted file. So
the change would fail working agents after an upgrade that lost nothing, and was discarded. By reading, so would discards beyond
the 10,000 that 0.1.0 stores.
