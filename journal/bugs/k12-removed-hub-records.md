# K12: a removed hub's records stay in effect (partly open)

- **Found by** a model that read the documents, which admitted it.
- **Symptom:** a hub that had missed a removal took the removed hub's settings, and relayed them.
- **Cause of the avoidable part:** a starting hub merged the first response, although informed peers were about to answer.
- **Fix:** sync responses name the removed hubs. A starting hub waits up to 1 s for all peers' first responses, and
  exchanges nothing with a hub that another one reports as removed.
- **Test:** `tests/security/test_removed_hubs.py`. It was not repeated on real processes.
- **Cost:** up to 1 s at a start while a peer is silent. If two sides have removed each other, a hub that knows of neither
  removal syncs with neither until one side is stopped. Its link errors say so.

## Given up

A hub that reaches no informed peer sees the same messages whether or not the other hub was removed. If it was not, the two
must save and confirm changes, which R2 makes final. Dropping the records later would undo confirmed changes, and they name
no author that a compromised hub could not forge. That needs records signed by the operator.
The expected failure is in `tests/known_issues/test_withdrawn_credentials.py`.
