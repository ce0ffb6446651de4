# DC5: a restore undid a discard from before the upgrade

- **Found by** a model tester, on real processes at 9e916e8.
- **Symptom:** After a discard at 91a5c58, an upgrade and a rebuild of all hubs, a restored site uploaded the segment,
  although its `data/segments` was carried over.
- **Cause:** The upgraded site loaded the database's discards into memory, and wrote no files for them.
- **Fix:** The site writes a file for every known discard that lacks one, with the retry of [DC4](dc4-full-disk-forgets-hold.md).
- **Test:** `tests/safety/test_discard_order.py::test_discard_by_an_earlier_release_is_carried_over_with_the_outbox`.
- **Cost:** One inode for each earlier discard, at most 10,000. Writing them was not timed.
