# MH3: A removed agent's checkpoint withheld its rejected segments

- **Found by:** a model tester, on real processes. A model wrote the fix.
- **Symptom:** an agent rejected a segment, pulled past it and saved a checkpoint. After `agent remove`, a new agent that loaded the
  checkpoint had no rejection, and never got the segment.
- **Cause:** a pull adds the rejected dots that it passes to the cursor. The fix of [ES6](es6-checkpoint-revives-rejections.md) ignored
  a removed agent's rejections, but left those dots.
- **Fix:** loading a removed agent's checkpoint removes every add of its rejected segments from the cursor.
- **Test:** `tests/safety/test_removed_agent_checkpoints.py`.
- **Cost:** the successor also gets a segment again that the removed agent had learned before rejecting it
  ([NS1](ns1-successor-gets-skipped-or-learned-segment.md)).

## Still open

A rolled-back, offline site does not know of a removal since its snapshot, so it loads the cursor whole. The recovery drops the
rejections and keeps the dots. No fix was coded for that. `tests/safety/test_unchecked_fence.py` shows it.

**Closed in 0.3.0** by [tickets and majority starts](../tickets.md), which replaced the code described here.
