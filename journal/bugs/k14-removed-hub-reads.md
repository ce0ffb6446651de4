# K14: a removed hub's token read from a starting hub (partly open)

- **Found by** a model that read the documents, which admitted it.
- **Symptom:** a hub that had been down during the removal served records and segments before its first sync.
- **Cause:** hubs were exempt from readiness, because they need each other to start.
- **Fix:** until it has synced, a hub serves no segment to a hub. It sends records, and accepts confirmations, only after
  the peer has [proved its identity](k1-one-way-links.md).
- **Test:** `tests/security/test_removed_hubs.py`. It was not repeated on real processes.
- **Cost:** one more round trip between two starting hubs. A restarted hub that cannot store its peers' records serves
  them no replica.

## Given up

A running hub that is cut off from the removal cannot tell the removed hub from a member, as in
[K12](k12-removed-hub-records.md). The expected failure is in `tests/known_issues/test_withdrawn_credentials.py`.
