# KO1: a recall of one task advised pruning uploads of other tasks

- **Found by** a model tester, on real processes at `0fd341e`, from an open lead.
- **Symptom:** `prune --site S --task liver` exited with 1 and printed the IDs of the site's interrupted `spleen`
  uploads. The runbook says to prune them, which lost those segments for good.
- **Cause:** the request for unlisted uploads carried only the site names.
- **Fix:** it carries the tasks and agents too, and hubs compare them as they already did for refused uploads. An
  unreadable file still counts as a match.
- **LH4:** a model retester showed that the first fix missed `prune --site S ID`, which named all other uploads. The
  command now intersects them with the given IDs.
- **KO5:** the first tester showed the same for an `--until` in the past. The first fix had left that to a
  sentence in the runbook. An unlisted upload gets its time when it is listed, so such a range
  now names none. `test_recall_of_a_past_time_range_names_no_unlisted_upload` shows it.
- **Tests:** `test_narrowed_recall_names_only_the_unlisted_uploads_of_its_tasks_and_agents` and
  `test_recall_of_given_ids_names_no_other_unlisted_upload` in `tests/cli/test_unlisted_replicas.py`.
- **Cost:** with `--task`, a hub reads the header of each unlisted upload of the site. No release has this request.
  A recall with a past `--until` no longer names uploads that were interrupted within its range (LH5, from the retester).
  `outbox discard` prints their IDs, and the runbook says to prune those.
