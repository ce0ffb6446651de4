# GO9: no metric showed a lost outbox file

- **Found by** a model tester, on real processes at ca78697. A model wrote the fix.
- **Symptom:** `status --check` reported the loss, while the site's series equalled those of a healthy site.
- **Cause:** the metrics omitted `outbox_faults`.
- **Fix:** `outbox_lost_segments`, `outbox_unreadable_segments` and the alert `ReplayhubOutboxLoss`.
- **Test:** `tests/simulation/test_outbox_faults.py::test_loss_is_found_offline_and_ends_when_the_segment_is_saved_elsewhere_or_pruned`.
- **Cost:** two series for each site.
