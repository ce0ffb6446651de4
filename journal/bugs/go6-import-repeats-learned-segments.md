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
  checkpoint after the import still maps them. Keeping them would need cursors that store dots without positions, which was
  not attempted. A segment that is published again instead of imported has no mapping, and of several adds only one is mapped.
