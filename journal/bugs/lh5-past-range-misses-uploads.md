# LH5: a recall of a past time range misses interrupted uploads (open)

- **Found by** a model tester, on real processes (1 run). The fix of [KO5](ko5-recall-by-time-names-later-uploads.md) caused it.
- **Symptom:** 4 uploads were interrupted before the time T. `prune --site S --until T` exited with 0, and all 4 were listed
  after `site resume`.
- **Cause:** an unlisted upload has no time, and a range that has ended names none.
- **Conditions:** `outbox discard` prints all 4 IDs, and the runbook says to prune them. The tester omitted that step.
- **Fix:** none was tried. The tester suggested a note with the number of such uploads.
- **Test:** none.
