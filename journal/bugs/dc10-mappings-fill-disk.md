# DC10: an agent's mapped segments filled the site's disk

- **Found by** a model tester, on real processes at 9e916e8.
- **Symptom:** With 10 kept segments of 40 MB on a 500 MB disk, pulls stopped, and another agent got `OutboxFullError`.
- **Cause:** A mapping keeps its file's blocks after the cache evicts the file.
- **Fix:** A process copies a segment if its mappings would exceed a quarter of the disk's free space. Each evicted mapping
  lowers that space for all processes.
- **Test:** `tests/learning/test_mapped_disk_space.py`.
- **Cost:** On a nearly full disk, segments are copied instead of shared. Mappings made while there was space stay.
