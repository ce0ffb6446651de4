# A hub with a read-only `data/segments` downloaded what it could not store

- **Found by** a model tester, on real processes: 92 MB in 15 s for 30 MB of segments. A model reproduced it in the simulator.
- **Cause:** a repair created its file only after the peer had begun to send.
- **Fix:** while the last creation of a file has failed, a repair first creates an empty one.
- **Test:** `tests/simulation/test_unwritable_volumes.py::test_hub_downloads_no_replica_while_it_cannot_create_files`.
- **Cost:** none on a working disk. If only one shard is unwritable, each retry still downloads the segment.
