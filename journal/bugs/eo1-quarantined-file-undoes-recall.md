# EO1: A file that 0.1.0 quarantined undoes a recall at the upgrade

- **Found by:** a model tester, on real processes. A model wrote the fix.
- **Symptom:** a 0.1.0 site quarantined a queued file after a transient misread. A recall of the site exited 0, with an
  empty outbox. After the upgrade the segment was uploaded and listed.
- **Cause:** a regression from [DO2](do2-intact-quarantined-file.md), which moved back every undamaged file. 0.1.0
  forgets a quarantined segment, so `outbox discard` never saw it.
- **Fix:** a site moves back only files with a row in `unsaved_segments`, which 0.1.0 never wrote and which a discard
  deletes. Any other file stays quarantined, its segment is reported as lost, and the log says how to restore it. A
  publication record is no evidence, because the first start writes one for each loss.
- **Test:** `test_file_that_left_the_outbox_is_uploaded_only_after_a_manual_restore` in `tests/store/test_quarantine.py`.
- **Cost:** an intact outbox file that 0.1.0 quarantined, or whose database is lost too, needs a manual move.
