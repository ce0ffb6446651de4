# K46: an unknown `preferred_hub` was ignored silently

- **Found by** a model that read the documents, which admitted it.
- **Symptom:** a site with a misspelled `preferred_hub` started and ranked the hubs without it. Nothing said so.
- **Cause:** only an inventory was checked against its hubs.
- **Fix:** after its first complete sync, the site logs the value and the members.
- **Test:** `tests/network/test_preferred_hub.py`.
- **Rejected:** refusing to start. `init` writes the key for every site, so a hub's removal would stop its sites at their
  next restart, and a stopped site cannot learn of a hub that was added meanwhile.
