# RS1: a restore applied a removed agent's rejections to its successor

- **Found by** a model tester, on real processes at `91a5c58`.
- **Symptom:** the new agent pulled 2 of 3 segments. Only the removed agent had rejected the third.
- **Cause:** nothing distinguished two agents of one name, so a recovery merged their rejections.
- **Fix:** a cursor and its report name the agent's first session. If they differ, a recovery drops the rejections that
  it found on the disk.
- **Test:**
  `tests/safety/test_reused_agent_names.py::test_successor_receives_a_segment_that_the_removed_agent_rejected`.
- **Cost:** three more fields in a cursor row, which earlier releases cannot read. It needs one upgraded hub.
