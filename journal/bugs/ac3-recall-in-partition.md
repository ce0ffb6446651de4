# AC3, RT10, OP5: a recall confirmed itself while two hubs were cut off

**Found by** three model testers independently.

**Symptom.** Every command of the runbook's recall exited with 0, `--dry-run --expect-count 0` included. Segments that the
site had saved at the two absent hubs were later delivered to other hospitals.

**Cause.** `prune` searched one hub's catalog without evidence that it was complete.

**Fix.** Before a search, the hub syncs afresh with all members but one, as for the removal of a dead hub
(`hub/catch_up.py`). If it cannot, `prune` still prunes what it finds, then exits with 1 and names the hubs. Refusing at
once was rejected: it would leave known segments in circulation, and a full disk full. Requiring every hub was rejected
too: one absent hub hides no saved segment.

**Test.** `tests/cli/test_recall.py`.

**Cost.** A prune by selectors waits for one more sync, for at most 5 s, and exits with 1 while two hubs are absent or
its hub is not upgraded. It needs the new request `catch-up-catalog`.
