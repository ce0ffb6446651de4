# Rolled-back survivor: A dead removal trusts a rolled-back hub

- **Found by:** a model, in the simulator.
- **Symptom:** `hub remove --dead` abandoned the last copy of a segment, whose other holder had been rolled back to a
  snapshot.
- **Cause:** that holder counted as ready, although only the dead hub could reveal its rollback.
- **Fix:** the removal is refused if the dead hub has not answered since the start of a survivor; see
  [the design](../rollback-witnesses.md). The scan for last copies runs first, so that the refusal can say that it found
  none.
- **Test:**
  `tests/simulation/test_rollback_witnesses.py::test_dead_hub_with_the_last_copy_is_not_removed_after_its_partner_is_rolled_back`.
- **Cost:** no node can tell a plain restart of a survivor from a rollback, so the operator states it with
  `--assume-no-rollback` ([EH6](eh6-restarted-hub-lists-nothing.md)).
