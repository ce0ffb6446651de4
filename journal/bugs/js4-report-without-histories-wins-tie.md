# JS4: a report from a hub of an earlier release erased an agent's removal

- **Found by** a model tester, on real processes. [The fix of HO1](ho1-drain-loses-discard.md) caused it. A model wrote this fix.
- **Symptom:** a hub of 91a5c58 alone got a site's last report, and was then upgraded. The restored site listed a removed
  agent again, and did not fence its process.
- **Cause:** that release stores a report without `histories` and `removed_agents`. The site's clock broke the tie of
  versions, so this report replaced the complete ones.
- **Fix:** on a tie of versions, the report with `histories` wins, as it does in a site's recovery.
- **Test:** `tests/simulation/test_report_copies.py::test_report_without_histories_does_not_replace_one_of_the_same_version`.
- **Cost:** a hub may keep the older status until the site reports again. A higher version still wins without `histories`.
