# OT5: a later schema refused an import

**Found by** a model tester.

**Symptom.** None of five saved segments could be imported.

**Cause.** The hub checked the uploads of operators like publications.

**Fix.** Schemas apply to the uploads of sites only.

**Test.** `tests/network/test_hub_import.py`.

**Cost.** None.
