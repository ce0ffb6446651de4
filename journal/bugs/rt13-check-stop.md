# RT13: `hub check-stop` counted a recovering hub's copies

**Found by** a model tester.

**Symptom.** `check-stop` exited with 0 while the only other holder was recovering. After the stop, 0 of 20 segments
were readable.

**Cause.** Copies were counted on every hub that answered, although one that is not ready serves no site.

**Fix.** Only ready hubs count, for `verify` too.

**Test.** `tests/simulation/test_removal_evidence.py::test_copies_on_a_recovering_hub_are_not_counted`.

**Cost.** None.
