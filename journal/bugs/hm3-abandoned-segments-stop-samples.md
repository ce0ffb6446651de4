# HM3: abandoned segments stopped samples

- **Found by** a model tester, on real processes.
- **Symptom:** at a site that listed abandoned segments without copies, `sample_segments` raised `UnavailableError`.
- **Cause:** samples omitted only the segments that hubs report as lost, and no hub lists an abandoned one.
- **Fix:** they also omit the uncached ones among the abandoned adds that the site reports.
- **Test:** `tests/simulation/test_abandoned_adds.py::test_sample_omits_an_abandoned_segment_without_a_cached_copy`.
- **Second fix:** a site reports only 256 such adds, and further ones still failed a sample (GO7). It now keeps all their IDs from the
  scan that computes the report's bounds. `test_sample_omits_the_abandoned_segments_beyond_the_report_until_they_return` shows it.
- **Cost:** memory for those IDs, and in each sample two catalog lookups for each uncached one. Not measured.
