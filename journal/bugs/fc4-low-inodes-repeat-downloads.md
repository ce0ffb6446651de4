# FC4: below 256 free inodes, segments were downloaded about five times

- **Found by** a model tester, on real processes, in a retest of the fix of DC6.
- **Symptom:** With 240 inodes left by other files, 40 segments took 218 and 229 downloads.
- **Cause:** Each download evicted every entry, unread ones too, for a shortfall that eviction could not end.
- **Fix:** Unread entries are evicted only to keep 64 inodes free. Other entries are still evicted to keep 256.
- **Test:** `tests/store/test_inode_limit.py::test_unread_entries_are_evicted_only_for_the_last_inodes`.
- **Cost:** The reserve is smaller while all entries are unread. Below 64 free inodes, downloads still repeat, so that
  publications can create their files.
