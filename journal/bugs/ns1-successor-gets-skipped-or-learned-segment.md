# NS1: A successor gets a rejected segment that the removed agent had skipped or learned (open)

- **Found by:** a model tester, on real processes. The fix of [MH3](mh3-checkpoint-counts-rejections-as-learned.md) introduced it.
- **Symptom:** an agent with `start="now"` rejected an earlier segment and saved a checkpoint. After `agent remove`, a successor that
  loaded the checkpoint got that segment. It also got, with `redelivered` set, one that the agent had learned and then rejected.
- **Cause:** `_apply_reserved_keys` in `site/sessions.py` removes every rejected dot from a removed agent's cursor. The cursor does not
  record whether it has a dot because the agent learned it, `start` skipped it, or a pull passed the rejection.
- **Test:** `tests/known_issues/test_removed_agents.py`, an expected failure.

No fix was attempted. Undoing the fix of MH3 would be worse: that bug withheld segments, and this one delivers extra ones.
