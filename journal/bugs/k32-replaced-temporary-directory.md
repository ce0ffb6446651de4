# K32: a file in place of `segments/tmp` disabled a hub

- **Found by** a model that read the history, in which a test had been changed to avoid it.
- **Symptom:** the hub exited. If the file got the directory's inode number, the hub ran on and never recreated the
  directory.
- **Cause:** reopening the volume removed `tmp` only if it was a directory, and the watch compared only inode numbers.
- **Fix:** the watch requires a directory, and reopening replaces anything else. The earlier test used this fault to make
  writes fail, which it no longer does.
- **Test:** `tests/network/test_unusable_directories.py::test_hub_recreates_a_temporary_directory_that_a_file_replaced`.
- **Cost:** none known.
