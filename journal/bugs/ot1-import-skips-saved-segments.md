# OT1: `hub import` called saved segments "never saved"

**Found by** a model tester.

**Symptom.** A hub began an empty catalog and died. The import skipped its five last copies and exited with 0.

**Cause.** Absence from any readable catalog counted as proof.

**Fix.** A file that no catalog lists is an error. It is not uploaded, because neither its site nor a prune of it can
be known.

**Test.** `tests/network/test_hub_import.py`.

**Cost.** An interrupted upload also fails the import, until it is saved or pruned.
