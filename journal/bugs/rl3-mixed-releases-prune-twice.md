# RL3: Old and upgraded hubs both prune an excess (open)

- **Found by:** a model tester, on real processes.
- **Symptom:** a partition separated two hubs of `91a5c58` from three upgraded ones. Each side selected other victims,
  so 40 segments were pruned for an excess of 20.
- **Cause:** `91a5c58` prunes with one peer's confirmation, and the upgraded majority (`hub/prune_quorum.py`) does not
  know of that prune.
- **Suggested fix, not tried:** propose no cap prune while two unreachable voters may still run `91a5c58`. `HubState`
  needs a field that identifies later releases, which the test's old hubs must then omit.
- **Test:**
  `tests/known_issues/test_cap_limits.py::test_hubs_of_the_previous_release_and_an_upgraded_majority_prune_the_excess_once`,
  expected to fail.
