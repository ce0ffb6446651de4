# HU7: a hub that only dials out was never repaired

- **Found by** a model tester, on real processes at 91a5c58.
- **Symptom:** 75 s after its port closed, none of its replicas had been copied (`repair_delay` 15 s).
- **Cause:** its own requests refreshed the time from which `repair_delay` counts.
- **Fix:** the delay counts from its last answer. The same run now ends after 16 s. A hub in a crash loop still restarts the
  delay whenever it answers.
- **Test:** `tests/simulation/test_single_copies.py::test_hub_that_only_dials_out_is_repaired`.
- **Cost:** a long one-way cut creates extra copies, as a two-way cut does.
