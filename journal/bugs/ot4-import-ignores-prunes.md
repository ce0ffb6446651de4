# OT4: `hub import` ignored the prunes of the disk (partly open)

**Found by** a model tester.

**Symptom.** Six segments that only two removed hubs had pruned stayed listed, and every command exited with 0.

**Cause.** Prunes were consulted only for unlisted files.

**Fix.** The import exits with 1 and names them, until the operator prunes them again. It does not prune them itself:
the disk of a compromised hub could then delete everything.

**Test.** `tests/network/test_removal_safety.py`.

**Cost.** One pass over the catalog. The segments are delivered until the operator acts.
