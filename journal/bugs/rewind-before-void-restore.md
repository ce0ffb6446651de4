# A restore after a reissue undid a rewind

- **Found by** a model, by reading. It was reproduced on simulated time, not on real processes.
- **Symptom:** after a backup, a `rewind()`, a `site reissue` without `--keep-cursors` and a restore, the agent pulled 2 of
  4 segments.
- **Cause:** a void report had no cursors, so the backup's commits counted as the newest.
- **Fix:** a void report has each cursor's `revision`, and the cursors in a new field, `void_cursors`. If that revision is
  later than the disk's, the site keeps only the commits that both have. So a forged cursor makes no agent skip a segment.
  Emptying the cursor instead would deliver everything again after most such restores.
- **Test:** `tests/safety/test_site_rebuild.py::test_restore_after_a_reissue_keeps_only_commits_that_were_not_rewound`.
- **Cost:** one optional field in the protocol. It needs one upgraded hub. A forged report can cause redeliveries, as
  since ES7.
