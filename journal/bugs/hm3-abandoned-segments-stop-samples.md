# HM3: abandoned segments stopped samples

- **Found by** a model tester, on real processes.
- **Symptom:** at a site that listed abandoned segments without copies, `sample_segments` raised `UnavailableError`.
- **Cause:** samples omitted only the segments that hubs report as lost, and no hub lists an abandoned one.
- **Fix:** they also omit the uncached ones among the abandoned adds that the site reports.
- **Test:** `tests/simulation/test_abandoned_adds.py::test_sample_omits_an_abandoned_segment_without_a_cached_copy`.
- **Limit:** a site reports 256 such adds. Further ones can still fail a sample, until they are pruned (GO7).
