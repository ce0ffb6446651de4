# EF2: A pull ignored its timeout while downloads kept failing

- **Found by:** a model tester, on real processes. The fix for [K10](k10-timeout-during-slow-download.md) had caused it.
- **Symptom:** behind a proxy that ignored `Range` and truncated responses, `pull(timeout=10)` still ran after 90 s.
- **Cause:** repeated bytes counted as progress, and so did each new attempt at a failed segment.
- **Fix:** repeated bytes do not count. Once a download has received bytes and then failed at every hub, no bytes count
  until the pull's next batch. The same pull ended after 20 s. A highest offset for each segment was rejected on paper:
  a pull would still wait for the first attempt at its whole backlog.
- **Test:** `tests/simulation/test_pull_scheduling.py::test_pull_times_out_while_transfers_keep_failing`.
- **Cost:** after such a failure of any download at the site, a pull may end during a slow download. A later pull gets it.
