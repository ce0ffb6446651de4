# LH5: a recall of a past time range misses interrupted uploads

- **Found by** a model tester, on real processes (1 run). The fix of [KO5](ko5-recall-by-time-names-later-uploads.md) caused it.
- **Symptom:** 4 uploads were interrupted before the time T. `prune --site S --until T` exited with 0, and all 4 were listed
  after `site resume`.
- **Cause:** an unlisted upload has no time, and a range that had ended named none.
- **Conditions:** `outbox discard` prints all 4 IDs, and the runbook says to prune them. The tester omitted that step.
- **Fix:** KO5's first fix is undone. A hub names the unlisted uploads whose files it wrote before `--until`.
- **Test:** `tests/cli/test_unlisted_replicas.py::test_recall_of_a_past_time_range_names_an_upload_that_arrived_in_it`.
- **Cost:** the comparison uses that hub's clock and the file's modification time. A restore that loses modification
  times makes the uploads look newer.
