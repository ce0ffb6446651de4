# K23: over 4,096 uncommitted segments were learned twice after a disk loss

- **Found by** a model that read the documents and the journal.
- **Symptom:** a running agent got all but its latest 4,096 uncommitted segments again.
- **Cause:** the process kept only as many IDs as one message holds.
- **Fix:** before it would evict an ID, a pull takes a checkpoint. A reopening presents it as yielded, not as committed.
- **Test:** `tests/safety/test_site_rebuild.py::test_running_agent_keeps_all_uncommitted_segments_across_a_rebuild`.
- **Cost:** one more request for about every 3,600 uncommitted segments. Agent and site must both be upgraded.
