# K33d: a large segment needed spare threads

- **Found by** a model.
- **Symptom:** a process that could not start a thread got a `PanicException` for a segment of 4 MiB or more.
- **Cause:** blake3 panics if it cannot build its thread pool.
- **Fix:** the hash then uses the calling thread.
- **Test:** `tests/segment/test_encoding.py::test_large_segment_is_encoded_without_spare_threads`.
- **Cost:** Rust still prints its panic message.
