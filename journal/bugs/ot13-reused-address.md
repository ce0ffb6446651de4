# OT13: another server at the address of a dead hub blocked its removal

**Found by** a model tester.

**Symptom.** `hub remove --dead` and `hub refresh` failed with a certificate error, or with "still answers".

**Cause.** Only a connection failure counted as absence, and the name in an answer was not compared.

**Fix.** An untrusted certificate or another name counts as absence too.

**Test.** `tests/cli/test_reused_address.py`.

**Cost.** A running hub with an invalid certificate counts as absent. The check for last copies still applies.
