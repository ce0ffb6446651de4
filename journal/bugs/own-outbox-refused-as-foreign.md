# A refusal advised moving a site's own outbox away

- **Found by** a model tester, by reading, and then shown on real processes.
- **Symptom:** with an emptied `segments/owner`, a restored database and only later carried-over files, the site refused
  to start. The only remedy that it named drops the queued segments.
- **Cause:** such a directory cannot be told from a foreign one. Its publication records name no site.
- **Fix:** the refusal stays, and gives the text to write to `owner`.
- **Test:** `tests/robustness/test_ownership.py::test_refusal_of_a_carried_outbox_without_an_owner_names_a_remedy_that_keeps_it`.
- **Cost:** none.
