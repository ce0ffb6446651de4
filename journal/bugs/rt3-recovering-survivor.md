# RT3: `hub remove --dead` trusted a recovering survivor

**Found by** a model tester. A model reviewer found the unhashed replicas by reading, and the fix's audit the other paths.

**Symptom.** Twenty segments were saved on hub-2 and hub-3 while hub-1 was down. hub-2 was wiped and hub-3 stopped.
`hub remove hub-3 --dead` succeeded, all twenty vanished, and `verify` exited with 0. A prune vanished in the same way.

**Cause.** The check argued that every record is on two hubs, so that a sync with all survivors finds it. Three things
broke that argument or its sequel:

- A recovering survivor, or the checking hub itself, may have lost its copy.
- After one hub was removed with `--abandon-last-copies`, its partner held the only copy, and was removed without the flag.
- A replica counted if its file had the right size. `hub import` skipped such segments too.

**Fix.** Only syncs with ready hubs count (`hub/catch_up.py`). A segment with fewer than two replicas on survivors needs
one that is hashed now. `hub import` has the hubs hash their copies, and exits with 1 for each listed segment that the
disk's catalog has pruned. [Safe removal of hubs](../hub-removal.md) has the audit.

**Tests.** `tests/simulation/test_removal_evidence.py`, and the two `test_import_…` tests in
`tests/network/test_removal_safety.py`.

**Cost.** A hub that waits for a dead one, a new hub included, now needs `--abandon-last-copies`, even if nothing would be
lost. The check reads up to the dead hub's share of the data from the survivors' disks; repair does not wait for it.
Evictions and drains wait for ready hubs. `hub import` needs the new request `verify-copies`.
