# K21: checks read the page cache on ext4 with `data=journal`

- **Found by** a model that read the journal and the documents, which admitted it.
- **Symptom:** a bit that was flipped beneath a cached page passed the check.
- **Cause:** that mode accepts `O_DIRECT` and ignores it.
- **Fix:** a check first evicts the file's clean pages. An upload does not, because the pages of an outbox file may be its
  only good copy.
- **Test:** `tests/store/test_read_errors.py::test_check_finds_damage_beneath_cached_pages_where_direct_io_is_ignored`.
- **Cost:** the first download after a scrub or a vouch reads the disk.
