# SI8: the runbook's rebuild lost all rejections

- **Found by** a model tester, on real processes at `91a5c58`.
- **Symptom:** of 10 rejected segments, an agent with a checkpoint was delivered 5 and sampled 10.
- **Cause:** only the report had them, and `site reissue` voided it.
- **Fix:** a checkpoint includes them, under a key that matches no task, and loading merges them. `--keep-cursors` keeps
  the report too (K24).
- **Test:** `tests/safety/test_site_reissue.py::test_rejections_outlast_a_reissue_and_rebuild`.
- **Cost:** each checkpoint and commit looks up the agent's rejected IDs; not timed. With a void report, rejections
  after the checkpoint, or of unlisted IDs, are lost.
