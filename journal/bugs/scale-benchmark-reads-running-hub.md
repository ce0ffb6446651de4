# The `partition` and `damage` scenarios crashed when they read a running hub's catalog

- **Found by** a model developer, in a run of `partition` with 2 million segments.
- **Symptom:** `CorruptError` for a page of the write-ahead log, in the benchmark's process. The hub was unaffected.
- **Cause:** the benchmark opened the catalog through the VFS that verifies pages. It knows the checksums only of the
  frames that its own process wrote or recovered.
- **Fix:** a running hub's catalog is read through a plain, read-only connection.
- **Test:** `tests/benchmarks/test_scale.py`.
- **Cost:** none.

`storm` and `partition` also waited for an empty repair backlog. The history has no payloads, so once the hubs had found
its 20,000 segments lost, the backlog equalled `lost_count` and the wait never ended. They now ignore lost segments.
Only the runs of those scenarios check that change.
