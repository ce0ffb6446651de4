# K45: only `prune` had all selectors of a recall

- **Found by** a model that read the documents. A model wrote the fix.
- **Symptom:** The runbook narrows a recall with `--agent`, `--since` and `--until`. `list` lacked all three, and
  `outbox discard` the last two. `list --task` also called a task misspelled if only abandoned segments had it.
- **Fix:** Both commands have them. `list` includes segments of uncertain time, and checks names as `prune` does.
- **Tests:** `test_list_accepts_the_selectors_of_a_recall`, `test_discard_selects_by_the_time_of_publication` and
  `test_recall_accepts_names_that_only_a_site_lists`.
- **Cost:** With a time, `list` scans the catalog twice.
