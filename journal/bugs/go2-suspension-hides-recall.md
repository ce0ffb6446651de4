# GO2: a suspension hid a task's recall from the messages of `hub import`

- **Found by** a model tester, on real processes at ca78697. A model wrote the fix.
- **Symptom:** the message named only an unrelated suspension and advised `--allow-site`, which listed recalled segments.
- **Cause:** it named the first of three causes, although the flag overrides all of them. While hubs were absent, the known
  selectors were not even read.
- **Fix:** the message names every matching prune, the suspension and the absent hubs, and says to prune first.
- **Rejected:** a flag that overrides no selectors. They also match segments that were not recalled, for example after a prune
  of IDs together with `--task`, and nothing could import those.
- **Test:** `tests/network/test_hub_import.py::test_suspension_hides_no_matching_prune`.
- **Cost:** none.
