# ES6: a checkpoint restored the rejections that `agent remove` deleted

- **Found by** a model tester, on real processes at `59b2c64`.
- **Symptom:** 5 of 10 segments were delivered after the removal and a load.
- **Cause:** a checkpoint did not say which agent of that name had rejected them.
- **Fix:** the key of its rejections ends in the agent's `creation_id`. A site ignores those of another agent if it
  knows of a removal.
- **Test:**
  `tests/safety/test_reused_agent_names.py::test_checkpoint_does_not_restore_the_rejections_of_a_removed_agent`.
- **Cost:** 13 bytes in a checkpoint. [FH4](fh4-successor-checkpoint-loses-rejections.md) changed how a site knows the
  removed agent.
