# OT6: one unreadable directory stopped an import

**Found by** a model tester.

**Symptom.** None of nine readable last copies was imported.

**Cause.** The listing had no error handling.

**Fix.** The import continues, names the directory and exits with 1.

**Test.** `tests/network/test_hub_import.py`.

**Cost.** None.
