# GO8: with 256 abandoned segments at a site, every prune by selectors exited with 1

- **Found by** a model tester, on real processes at ca78697. A model wrote the fix.
- **Symptom:** `prune --task spleen` pruned and exited with 1, although all abandoned segments were of another task.
- **Cause:** a hub named each truncated report, whatever the filter.
- **Fix:** such a report also has the tasks, sites, agents and time range of all those adds. The hub names it only if the filter
  overlaps them.
- **Test:** `tests/simulation/test_abandoned_adds.py::test_truncated_report_is_named_only_if_an_omitted_segment_may_match`.
- **Cost:** one optional report field. The site reads all those adds once after each start, and when the hubs' vectors of
  those streams change.
- **Not changed:** each `prune --older-than` after such a removal still stores one `PruneSelectors` setting. A later cutoff
  can cover further abandoned segments, so none is redundant.
