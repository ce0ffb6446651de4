# CO3: A hub's clone counts as the second hub of a prune

- **Found by:** a model tester, on real processes at `91a5c58`.
- **Symptom:** a copy of hub-2 runs at another address while only hub-1 is up, and `prune` exits with 0. After hub-1
  loses its disk, all hubs list the segment again.
- **Cause:** any poll with a member's token confirmed records.
- **Fix:** a hub refuses a process if, since its first poll, another one has answered at the member's address.
- **Test:** `tests/simulation/test_hub_clones.py`.
- **Cost:** none without a clone.
- **Given up:** a clone that the peer process never saw beside its original. It has the same keys, and behaves as a
  restored hub that only dials out, which must count (K1). Returning to the original then rolls that hub back, so a
  further disk loss is a second one. See `tests/known_issues/test_undetected_rollback.py`.
