# RL3: Old and upgraded hubs both prune an excess

- **Found by:** a model tester, on real processes.
- **Symptom:** a partition separated two hubs of `91a5c58` from three upgraded ones. Each side selected other victims,
  so 40 segments were pruned for an excess of 20.
- **Cause:** `91a5c58` prunes with one peer's confirmation, and the upgraded majority (`hub/prune_quorum.py`) does not
  know of that prune.
- **Failed fix:** no proposal while two *unreachable* hubs may run an earlier release. In the simulator, the majority pruned
  before its links had timed out.
- **Fix:** a hub proposes no cap prune while two started members have never answered its `PrepareCapPrune`. It probes its
  peers with a ballot of zero, and stores the names of those that answer.
- **Test:**
  `tests/simulation/test_cap_limits.py::test_hubs_of_the_previous_release_and_an_upgraded_majority_prune_the_excess_once`.
- **Cost:** until all hubs but one are upgraded, only the old hubs prune. If they cannot, a full network stops saving. A new or
  rebuilt hub proposes only once it has reached all members but one.
