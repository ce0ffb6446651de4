# GO1: `hub import` gave segments a new time

- **Found by** a model tester, on real processes at ca78697. A model wrote the fix.
- **Symptom:** after an import, a prune by time missed 3 of 3 segments of its range, and a later range deleted all 6.
- **Cause:** the upload carried no time, so the hub stamped the present as certain.
- **Fix:** an operator's upload carries both times of the disk's add. No other role may send them. Two other paths would
  still have stamped the present. A holder that completes an interrupted upload: an import's replicas now have no site, so
  only the repeated import lists them. A hub of an earlier release: the import names unlisted segments while one answers.
- **Rejected:** the disk's time as `earliest_time` only. Every prune by time would then name these segments, forever.
- **Test:** `tests/network/test_hub_import.py::test_imported_segment_keeps_its_save_time`, the two tests after it, and
  `tests/simulation/test_interrupted_import.py`.
- **Cost:** two optional query parameters. Caps see the true age, so a full network can prune an imported segment at once.
  `status --check` names the replica of an interrupted import until the import is repeated.
