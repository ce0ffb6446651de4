# JH2: A second log salvage applies the frames that the first one dropped

- **Found by:** a model tester, on real processes. A model wrote the fix.
- **Symptom:** after both hubs' logs were damaged twice between two checkpoints, both were ready, 2 of 24 saved segments were
  not listed, and a pruned ID got 404.
- **Cause:** after [a salvage](hd1-two-damaged-logs.md), the hub wrote into the same log. The dropped frames stayed behind its
  end with the current salt. The next salvage applied them over the newer pages, and their commit count passed as complete.
- **Fix:** a hub that starts with a stale directory truncates its log after the last valid commit, before its first commit. That
  follows the copy for the salvage, and covers a kill after that copy and a moved directory too.
- **Not chosen:** a checkpoint, which would write to the catalog before the hub has recorded its recovery. Rejecting a count
  above the recorded one plus 1: a power loss leaves the recorded count behind, so intact copies would need the operator.
- **Test:** `test_second_log_salvage_ignores_the_frames_that_the_first_one_dropped` in `tests/network/test_catalog_salvage.py`.
- **Cost:** the log grows again after such a start.
