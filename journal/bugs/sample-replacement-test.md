# The test of sample replacement failed in 7 of 24 runs

- **Found by** continuous integration, at `0fd341e`, after the test had passed in several full runs.
- **Symptom:** `test_sample_replaces_segments_whose_hubs_are_down_unless_no_others_remain` got two of the three
  expected segments from its last sample.
- **Cause:** the test started two hubs and sampled at once, without a `seed`. The first read failed while the hubs were
  starting, and the second succeeded. The site then reached four of five hubs, so it replaced the first segment, as
  `docs/python-api.md` says. Whether the link to the fifth hub came up in time depended on the order of the sample.
- **Failed attempt:** a model developer assumed that the reader kept outdated failures, and made it forget them once a
  failed segment was readable. The test still failed with 5 of 24 seeds, so the change was discarded.
- **Fix:** the test was wrong. It now requires a full sample of permitted segments from the call that overlaps the
  restart, and exactly the expected segments once the site reaches all hubs. It passes with the same 24 seeds.
- **Cost:** none.
