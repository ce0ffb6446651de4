# OP7: after `hub import` and a site restore, checkpoints never loaded

- **Found by** a model tester, on real processes at `91a5c58`.
- **Symptom:** `load_state_dict` raised `InvalidCheckpointError` at every attempt.
- **Cause:** the checkpoint covered records that only two dead hubs and the lost site disk had.
- **Fix:** if a completed recovery has not found such records, the site loads the rest. That can only add deliveries.
- **Test:** `tests/safety/test_site_rebuild.py::test_checkpoint_loads_after_a_hub_import_and_a_rebuild`.
- **Cost:** each such checkpoint starts one recovery. A segment that it covers only by a lost record comes again as
  `redelivered`, unless an import has replaced that record ([GO6](go6-import-repeats-learned-segments.md)).
