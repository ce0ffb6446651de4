# HM2: `curl.sh` named a pulled segment as unsaved

- **Found by** a model tester, on real processes.
- **Symptom:** with one of two hubs down, the last message named a saved segment. The exit status was right.
- **Cause:** the pull loop overwrote the variable with the published ID.
- **Fix:** that ID has its own variable.
- **Test:** `tests/examples/test_examples.py::test_curl_names_its_own_segment_as_unsaved`.
