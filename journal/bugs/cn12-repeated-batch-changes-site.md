# CN12: a repeated batch named another site

- **Found by** a model tester, on real processes at 91a5c58.
- **Symptom:** For a segment that two sites had published, the repeat could name a site that `sites` excluded.
- **Cause:** The repeat took any add, and the scan the earliest that matches the filter.
- **Fix:** The repeat takes the earliest matching add too. An earlier one that arrives between the two requests still changes the metadata, within the filter.
- **Test:** `tests/simulation/test_agent_requests.py::test_repeated_batch_names_the_selected_site`.
- **Cost:** None.
