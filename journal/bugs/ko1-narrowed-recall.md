# KO1: a recall of one task advised pruning uploads of other tasks

- **Found by** a model tester, on real processes at `0fd341e`, from an open lead.
- **Symptom:** `prune --site S --task liver` exited with 1 and printed the IDs of the site's interrupted `spleen`
  uploads. The runbook says to prune them, which lost those segments for good.
- **Cause:** the request for unlisted uploads carried only the site names.
- **Fix:** it carries the tasks and agents too, and hubs compare them as they already did for refused uploads. An
  unreadable file still counts as a match.
  This fix missed [given IDs](lh4-recall-by-id-names-other-uploads.md) and [past times](ko5-recall-by-time-names-later-uploads.md).
- **Test:** `tests/cli/test_unlisted_replicas.py::test_narrowed_recall_names_only_the_unlisted_uploads_of_its_tasks_and_agents`.
- **Cost:** with `--task`, a hub reads the header of each unlisted upload of the site. No release has this request.
