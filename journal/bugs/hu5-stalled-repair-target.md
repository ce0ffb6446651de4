# HU5: repair never replaced a target with a stalled disk

- **Found by** a model tester, on real processes at 91a5c58.
- **Symptom:** 7 of 14 and 10 of 15 segments had one copy after 120 s, although two healthy hubs had space.
- **Cause:** a target counted as failing only through rows that it committed itself.
- **Fix:** the requester counts failed requests, and a hub whose disk has stalled for 30 s says so in its surveys. The same
  run now ends after 14 s.
- **Test:** `tests/simulation/test_single_copies.py::test_repair_replaces_a_target_that_cannot_write`.
- **Cost:** after two failed requests, a hub gets no replicas from that holder for 60 s, so some move twice.
