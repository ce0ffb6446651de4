# K30: an even split on a setting or prune lasts until an operator acts (open)

- **Found by:** a model, by reading the limits in the manual.
- **Symptom:** hubs hold two versions of one record, each with a valid checksum. `verify` exits with 1.
- **Cause:** the record changed before its checksum was computed, for example in memory.
- **Test:** `tests/known_issues/test_catalog_damage.py`, expected to fail.

## Given up

No rule can select the right version. "The operator set X, and hub 2 altered it to Y" and "the operator set Y, and hub 1
altered it to X" leave the same bytes on both hubs. Sites copy from either, so they are no evidence. Any rule thus
spreads a wrong token hash or an irreversible prune in one of the two histories. A checksum by the author inside each
record would decide for future records, but changes the record format; it was not tried.
