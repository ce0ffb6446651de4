# HO4: `outbox discard` selected by an invented time

- **Found by** a model tester, on real processes. A model wrote the fix.
- **Symptom:** for a file without a record or row, `--until` missed the segment and exited with 0, and `--since` deleted it.
  `--agent` missed it too.
- **Cause:** such an entry has the time of its load, and the agent `unknown`.
- **Fix:** the listing marks the entry. A selector whose value is unknown neither matches nor excludes it, so the command
  names it and exits with 1, and the site holds it, as for an unreadable task.
- **Test:** `test_discard_names_and_holds_a_file_without_a_record`.
- **Cost:** one optional field, `is_unrecorded`. A site of an earlier release does not send it.
