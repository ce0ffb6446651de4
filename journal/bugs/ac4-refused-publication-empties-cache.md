# AC4: a refused publication emptied the site's cache

- **Found by** a model tester, on real processes at 91a5c58.
- **Symptom:** A PUT with a Content-Length above the free space got 413, and 0 of 20 cached segments remained.
- **Cause:** The outbox reclaimed space before it checked the size.
- **Fix:** It first checks the segment limit and `outbox_size`.
- **Test:** `tests/simulation/test_agent_requests.py::test_oversized_publication_evicts_nothing`.
- **Cost:** None.
