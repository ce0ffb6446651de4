# DC6: the cache used up the inodes, and the checks passed

- **Found by** a model tester, on real processes at 9e916e8.
- **Symptom:** On a file system with 800 inodes, pulls stopped after about 550 segments, and `publish` raised
  `OutboxFullError`.
- **Cause:** The cache evicted only by bytes and entry count, and a failed creation was a fault only for a `DiskError`.
- **Fix:** The cache evicts to keep 256 inodes free. A creation that fails for lack of space is a fault too.
- **Test:** `tests/store/test_inode_limit.py`.
- **Cost:** Two more `statvfs` calls for each reclamation. A user quota on inodes is not visible to them, so it is only
  reported; quotas were not tested.
