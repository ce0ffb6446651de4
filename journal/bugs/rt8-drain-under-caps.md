# RT8: a drain that no longer fitted under the caps did not cancel itself

**Found by** a model tester.

**Symptom.** With caps of 10, 10, 2 and 10 MB and 8 MB saved, one large hub died while another drained. The drain went on,
0 of 5 further segments were saved, and 24 of 80 kept one copy.

**Cause.** The leaving hub ignored caps, on the assumption that prunes would make the segments fit. Those had no consent.

**Fix.** It ignores caps only while the enforced limit is that of the remaining hubs.

**Test.** `tests/simulation/test_drain_under_caps.py`.

**Cost.** None.
