# RH2: an import succeeded without the disk's files

- **Found by** a model tester, on real processes at d65e974.
- **Symptom:** With `data/segments` unmounted, `hub import` and `verify` exited with 0, and 5 of 5 saved segments stayed
  unlisted.
- **Cause:** The import iterated only over files.
- **Fix:** It also names each segment of the disk's catalog that has no file, and that the network neither lists nor has
  pruned.
- **Test:** `tests/network/test_hub_import.py::test_saved_segment_without_a_file_is_an_error_until_it_is_listed`.
- **Cost:** One more pass over the disk's catalog.
