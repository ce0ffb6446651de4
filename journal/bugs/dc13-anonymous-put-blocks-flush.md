# DC13: a `PUT` without an agent blocked every agent's `flush`

- **Found by** a model tester, on real processes at 9e916e8.
- **Symptom:** While that segment was queued, `flush` failed for an agent that had published nothing.
- **Cause:** The agent `unknown` meant both an anonymous publication and a file without a record, which may be any agent's.
- **Fix:** A file without a record gets the agent `_`, which is no valid name. Listings and uploads still say `unknown`.
- **Test:** `tests/safety/test_outbox_commands.py::test_flush_waits_for_an_unrecorded_file_but_no_anonymous_one`.
- **Cost:** Names in `segments/publications` can end in `._`.
