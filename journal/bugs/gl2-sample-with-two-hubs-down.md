# GL2: a few unavailable segments stopped all samples

- **Found by** a model tester, on real processes at `ca78697`.
- **Symptom:** with two of five hubs down, a pull yielded 93 to 95 of 100 segments, but `ReplayDataset` raised
  `UnavailableError` after 60 s.
- **Cause:** samples omitted only lost segments, and the reader retried the same draw.
- **Failed attempt:** omitting what hubs report as unavailable. The test still failed two minutes into the outage: a hub
  reports only the replicas that it should hold itself.
- **Not chosen:** omitting every segment whose homes are down needs a scan of the catalog at each change of a link, and
  omits readable ones. A new draw without the failed IDs shifts most ranks, so a large sample would meet new failures in
  every round.
- **Fix:** the reader tries its whole sample, and sends the failed IDs in `unavailable_ids`. While the site reaches some
  hubs but not all, it replaces them within their task and site if it can. Replacements are stable, so the rounds
  converge. If no candidate remains, or no hub is reachable, the reader waits and raises as before: an empty list would
  mean that nothing is listed.
- **Test:**
  `tests/learning/test_reader_faults.py::test_sample_replaces_segments_whose_hubs_are_down_unless_no_others_remain`.
- **Cost:** one optional request field, which an earlier site ignores. During such an outage a seed can give another
  list, replacements are not exactly uniform, and a wholly unavailable task gives its share to others. A call names at
  most 4,096 failed IDs.
