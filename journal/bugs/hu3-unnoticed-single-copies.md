# HU3: a missed rollback left single copies unnoticed

- **Found by** a model tester, on real processes at 91a5c58.
- **Symptom:** after a rollback during which the peers restarted, 15 to 19 of 30 segments kept one copy while the checks
  passed.
- **Cause:** peers stored a hub's disk version only with its records. The census ran only after events, restored only
  segments without any copy, paused while a member was down, and was not awaited by the checks.
- **Fix:** hubs report their progress to their peers. The census repeats, covers single copies and runs without all members,
  and the checks wait for its first pass ([design](../lost-segments.md#a-census-without-events)).
- **Test:** `tests/simulation/test_single_copies.py::test_replicas_that_vanish_with_their_rows_are_restored` and the three
  tests after it.
- **Cost:** up to one commit a second for each peer of a busy hub. The checks fail after each start until the census ends.
