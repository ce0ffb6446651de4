# `rewind()` timed out at a site that restarted offline

- **Found by** a model tester, as a lead at `ca78697`.
- **Symptom:** the README's loop could not start or publish there without a checkpoint.
- **Cause:** `get-initial-checkpoint` waited for the rollback check with any `start`.
- **Fix:** for `start="all"` it answers at once, because an empty cursor is right on any old disk. Other values select
  from the catalog, which a rollback may have shortened, so they still wait.
- **Test:**
  `tests/simulation/test_session_reopening.py::test_learner_without_a_checkpoint_starts_at_a_site_that_restarted_offline`.
- **Cost:** none.
