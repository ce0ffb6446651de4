# CL2: one lost segment stopped sampling

- **Found by** a model tester, on real processes at 91a5c58.
- **Symptom:** `ReplayDataset` and `sample_segments` waited for their timeout, and raised `UnavailableError`.
- **Cause:** The site sampled lost segments, and the client retried with the same seed.
- **Fix:** A sample omits a segment that a hub reports as lost, unless the site has cached it.
- **Test:** `tests/simulation/test_agent_requests.py::test_samples_omit_a_lost_segment`.
- **Cost:** Each request looks up all lost IDs; that was not measured. A seed's sample changes when a segment is lost or returns.
