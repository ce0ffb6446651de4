# Disjoint clones: Two copies of a node that share no hub both serve

- **Found by:** a model, by reading the documents.
- **Symptom:** neither copy recovered, so each could hand over the same segment as unseen.
- **Cause:** each hub knew only the disk state that was stored there.
- **Fix:** hubs [copy these states](../rollback-witnesses.md) to their peers, so the copies detect each other as if they
  shared a hub, and recover.
- **Test:** `tests/simulation/test_hub_clones.py::test_site_detects_a_clone_with_which_it_shares_no_hub`.
- **Given up:** a running copy that no message connects with the other. It cannot tell that from an outage, through
  which it must work.
