# HD3: A lagging hub becomes ready on the answers of salvaging hubs

- **Found by:** a model tester, on real processes. A model wrote the fix.
- **Symptom:** a hub that had missed a prune started beside two hubs with damaged catalogs. It listed and served the pruned segment.
- **Cause:** R11 accepted a sync with any peer, also one whose records were still in `damaged.db`.
- **Fix:** until a process has caught up with all peers but one, it is not ready while one peer salvages and a second may have
  lost records too. With a single such peer, R2 leaves another copy of each record.
- **Test:** `tests/network/test_catalog_salvage.py::test_lagging_hub_waits_for_damaged_catalogs_that_hold_a_prune`.
- **Cost:** an intact hub that restarts during such a salvage waits for its end, which may need the operator. Running hubs continue.
- **Limit:** the hub now answers 503. A site that missed the prune still delivers its cached copy while no hub is ready, as it
  does with all hubs stopped and no damage. That is the documented limit for a cut-off node.
