# LH4: a recall of given IDs advised pruning other uploads

- **Found by** a model tester, on real processes at `4094842`, in a retest of [KO1](ko1-narrowed-recall.md).
- **Symptom:** `prune --site S ID` exited with 1, and advised pruning 14 other queued segments.
- **Cause:** the command did not apply the given IDs to the unlisted uploads.
- **Fix:** it names only the uploads that are among them.
- **Test:** `tests/cli/test_unlisted_replicas.py::test_recall_of_given_ids_names_no_other_unlisted_upload`.
- **Cost:** none.
