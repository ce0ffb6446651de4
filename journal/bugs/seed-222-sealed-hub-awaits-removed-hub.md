# Seed 222: a sealed hub waited for a hub that had been removed

- **Found by:** the simulator, seed 222. The fix of EH1 caused it.
- **Symptom:** two hubs drained. One sealed and restarted, the other was removed, and the first never reported that it
  was drained. Recovering sites waited for it too.
- **Cause:** a sealed hub takes no records, so it never applied the removal, and its rollback check awaited the removed hub.
- **Fix:** a sealed hub does not await a hub that a dialled member names in `removed_hubs`. That removal is in effect,
  so any other hub would have stopped waiting too.
- **Rejected by reasoning:** trusting a durable seal without a check. The disk can be a snapshot of a sealed hub that
  later recovered, and acknowledged records.
- **Test:** `tests/simulation/test_unconfirmed_hubs.py::test_sealed_hub_that_restarts_does_not_wait_for_a_hub_that_was_removed_after_its_seal`.
- **Cost:** none.
