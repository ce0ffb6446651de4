# K9: a large column timed out while its bytes flowed

- **Found by** a model that reviewed the documents and the source at 91a5c58.
- **Symptom:** One column of 40 MB could not be published at 8 Mbit/s.
- **Cause:** A column was one write, and a socket's timeout applies to a whole write.
- **Fix:** A write has at most 1 MiB.
- **Test:** `tests/transport/test_slow_publication.py::test_column_may_take_longer_than_the_inactivity_timeout`.
- **Cost:** One call for each MiB; that was not measured.
