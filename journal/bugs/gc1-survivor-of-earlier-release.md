# GC1: `hub remove --dead` trusted a rolled-back survivor of an earlier release

- **Found by** a model tester, on real processes at ca78697. A model wrote the fix.
- **Symptom:** the removal exited with 0 without a flag, and no hub listed 5 saved segments.
- **Cause:** `HubState.is_unconfirmed` defaulted to False. Earlier releases omit it, and do not ask all hubs about their disk.
- **Fix:** it defaults to True. That also covers the two other decisions that skip a hub: a prune by selectors, and a site's
  recovery. See [the design](../rollback-witnesses.md).
- **Test:** `tests/simulation/test_rollback_witnesses.py::test_survivor_of_an_earlier_release_is_no_evidence_against_a_rollback`.
- **Cost:** while one hub is down and another runs an earlier release, the removal needs `--assume-no-rollback`, a prune by
  selectors exits with 1, and an upgraded site finishes no recovery. The same holds once that hub restarts for its upgrade.
