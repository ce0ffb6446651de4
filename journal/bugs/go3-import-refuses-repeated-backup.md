# GO3: `hub import` refused a repeated backup

- **Found by** a model tester, on real processes at ca78697. A model wrote the fix.
- **Symptom:** the import called an intact catalog unreadable, and imported no unlisted segment.
- **Cause:** a second `cp -a`, of a stopped hub, left the `catalog.db-wal` of the first beside a later `catalog.db`.
- **Fix:** if the log's epoch precedes the file's, the import drops the log from its temporary copy. The file's checksum must
  then match. A log that is later than the file is still an error, because it may hold prunes.
- **Test:** `tests/network/test_hub_import.py::test_outdated_log_of_a_repeated_backup_is_ignored_but_an_outdated_file_is_not`.
- **Cost:** none. Catalogs of format 1 have no epoch, so this does not apply to them.
