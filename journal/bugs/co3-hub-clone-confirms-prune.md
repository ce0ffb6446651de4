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

## Attempts at the remainder

A model tried two rules in `PeerTrust.check_process`, in the simulator. Neither was kept.

| A hub refuses a poll | Result |
|---|---|
| Unless that process has answered at the member's address | No new network becomes ready, because each hub refuses the other's first poll. |
| If the last answer at that address came from another process | `test_clone_of_a_stopped_hub_confirms_no_prune` passes. `test_changes_take_effect_after_a_restart` fails: a restarted hub that only dials out never syncs again. |

No rule separates these two histories. In both, hub B stops, and a process starts from the same copy of its directory,
with its keys. In the first, that process is a clone at another address, and B returns later. In the second, it is B after
a restore, behind a firewall that refuses inbound connections. Until B returns, a peer receives the same polls, and
its calls to B's address fail in the same way. Refusing the first thus refuses the second for as long as the firewall stays,
which breaks the promise that listing converges over any connected graph of hubs.
