# KO5: a recall of a past time range advised pruning later uploads

- **Found by** a model tester, on real processes at `4094842`, in a retest of [KO1](ko1-narrowed-recall.md).
- **Symptom:** `prune --site S --until T` exited with 1, and named 2 segments that were published after T. Pruning them lost them.
- **Cause:** the command ignored `--until` for unlisted uploads. KO1's fix had left that to a sentence in the runbook.
- **Failed attempt:** naming no upload for a range that has ended. It caused [LH5](lh5-past-range-misses-uploads.md).
- **Fix:** a hub names only the unlisted uploads whose files it wrote before `--until`.
- **Test:** `tests/cli/test_unlisted_replicas.py::test_recall_of_a_past_time_range_names_no_later_upload`.
- **Cost:** see LH5.
