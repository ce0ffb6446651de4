# DO9: A restore revives a replaced `metrics.token`

- **Found by:** a model tester, on real processes. A model wrote the fix.
- **Symptom:** after the runbook's restore, a hub accepted the scrape token of its backup.
- **Cause:** the token is a local file of which no other node knows, and the procedure copied it from the backup.
- **Fix:** the procedure deletes the backup's file and keeps the present one. After a snapshot's rollback no later file
  exists, so the runbook has the operator replace it before the start.
- **Test:** `tests/docs/test_configuration_edits.py::test_restore_does_not_revive_a_replaced_metrics_token`.
- **Cost:** two more commands for each node.
