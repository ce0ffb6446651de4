# RT2: `hub cancel-drain` succeeded, and the hub was then removed

**Found by** a model tester.

**Symptom.** A hub that was cut off from its peers answered `cancel-drain` with success. After the partition it drained.

**Cause.** The record of the drain had not reached the hub, and an active hub did nothing.

**Fix.** The hub always writes a record with a higher `cancellation_count`. Only it raises that count, so the record
overrides every earlier drain, known or not. Without a peer the write fails, and so does the command. Comparing the hubs'
settings in the command would not do: the operator may reach only uninformed hubs.

**Tests.** The two tests with `cancellation` in their names in `tests/simulation/test_removal_evidence.py`.

**Cost.** Cancelling at an active hub needs a second hub, and adds an entry to the audit log.
