# FH3: where only one hub dials, `hub add` and a prune stop saving

- **Found by** a model tester, on real processes. It is an open remainder of K1; no fix was tried.
- **Symptom:** of three hubs, only one could dial. After `hub add` without a start, a prune failed, and saving stopped for
  the 15 to 20 s observed. `hub remove --dead --abandon-last-copies` of the added hub failed too.
- **Cause, by reading:** `verify_sender` in `hub/peer_trust.py` counts the unstarted hub as a missing report.
- **Test:** `tests/known_issues/test_single_dialler.py` shows the failed prune, but not the stop of saving.
