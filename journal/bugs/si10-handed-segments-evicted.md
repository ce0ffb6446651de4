# SI10: Prefetch evicted segments that were handed but not read

- **Found by:** a model tester, on real processes at `91a5c58`.
- **Symptom:** with a cache for 40 segments, a site made 92 to 94 downloads for 53.
- **Cause:** no agent counted as needing a handed segment, so each download evicted the next unread one.
- **Fix:** an agent needs the segments of its latest batch until it opens or commits them, or asks for another batch.
  `LocateSegment`, which a pull sends before each read, now names the agent. That alone left 56 downloads, so a pull
  also looks ahead only as far as fits beside its batch, except for an overtaken task's share.
- **Tests:** `test_handed_segments_are_downloaded_once`, `test_lookahead_does_not_evict_the_handed_batch` and
  `test_cache_keeps_a_handed_segment_only_until_it_is_read` in `tests/simulation/test_pull_scheduling.py`.
- **Cost:** one optional field, which earlier releases ignore. If one batch fills the cache, prefetch skips what
  arrives before its first read, and a later pull downloads that.
