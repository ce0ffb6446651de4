# A discard of 10,050 held segments timed out

- **Found by** a model tester, on real processes on an overloaded machine. A model wrote the fix.
- **Symptom:** Deletion began after about 2 minutes, at 8 files a second.
- **Cause:** After each deletion, eight upload workers each examined every held entry in Python. The listing also took one
  call to a thread for each entry.
- **Fix:** Four workers examine none unless a publication is arriving. The others skip the entries that a schema holds in
  one C-level filter. The listing reads the headers of a page in one call.
- **Test:** `tests/safety/test_outbox_commands.py::test_discard_does_not_examine_every_held_segment_for_each_deletion`.
- **Cost:** None. The scan is still linear in the held entries, and the case of 10,050 was not timed again.
