# K17: discards were refused or forgotten

- **Found by** a model that read the documents and the journal.
- **Symptom:** a recovering site uploaded what it had refused to discard. A restore undid a discard that no hub stored.
- **Cause:** a refusal left no trace, and the site kept discards only in its database.
- **Fix:** a refusal holds the segments, and all discards are also files in `segments/`. Still open if that directory is lost
  too, and either all hubs were rebuilt meanwhile or the site had made over 10,000 discards.
- **Test:** `tests/safety/test_discard_order.py::test_discard_that_no_hub_stores`, `test_discard_that_a_recovering_site_refuses_stops_the_upload`.
- **Cost:** during a recovery, a replaced token can hold queued segments until they are published again.
