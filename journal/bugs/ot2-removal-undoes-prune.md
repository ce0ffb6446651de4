# OT2: `hub remove --dead` beside a restored hub undid a prune

**Found by** a model tester.

**Symptom.** Ten pruned segments were listed again.

**Cause.** That of [RT3](rt3-recovering-survivor.md).

**Fix.** That of RT3.

**Test.** `tests/simulation/test_removal_evidence.py`.

**Cost.** That of RT3.
