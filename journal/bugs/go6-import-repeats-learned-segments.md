# GO6: after `hub import` and a site restore, agents learned segments twice

- **Found by** a model tester, on real processes at ca78697. A model wrote the fix.
- **Symptom:** 3 segments that a checkpoint covered came again as `redelivered`.
- **Cause:** cursors name dots, the import creates new adds, and the restored site no longer has the old ones
  ([OP7](op7-checkpoint-refused-after-import.md)).
- **Fix:** an imported add names the dot that it replaces. A site indexes those adds, and maps the unknown dots of a checkpoint,
  a mirrored cursor and mirrored rejections to them.
- **Rejected:** a setting with the mapping, which every node would keep in memory even after a prune. Copying the disk's
  records, which nothing authenticates.
- **Test:** `tests/safety/test_imported_segments.py`.
- **Cost:** one optional field in each add (1 byte), which earlier releases ignore, and the site table `imported_segments`.
- **Still open:** a site that recovers *before* the import drops the unknown dots from its cursors. Loading the earlier
  checkpoint after the import still maps them. A segment that is published again instead of imported has no mapping, and of
  several adds only one is mapped.

## Given up

A model coded this: a cursor keeps a loaded checkpoint that the catalog does not cover, and each pull maps it again. The expected
failure `test_import_after_the_rebuild_repeats_nothing` passed. Two neighbouring cases still delivered the learned segment: a
load of a checkpoint taken between the rebuild and the import, which is how a learner normally resumes, and a second rebuild.
Checkpoints and reports would have to carry dots that no catalog has, apart from those that start a recovery (R14). That
changes both formats.
