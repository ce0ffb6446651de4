# DO2: An intact file that an earlier release quarantined stays lost

- **Found by:** a model tester, on real processes. A model wrote the fix.
- **Symptom:** `91a5c58` quarantined an only copy after a transient read error, at a hub or in an outbox. After the
  upgrade the segment stayed lost, and `status` offered a prune.
- **Cause:** nothing read `segments/quarantine` again.
- **Fix:** each start moves back the quarantined files that have no replacement, unless their hash proves damage. An
  unreadable file moves back too, because the node retries it only there.
  `hub import` reads the quarantine too. [EO1](eo1-quarantined-file-undoes-recall.md) narrows this at sites.
- **Test:** `tests/store/test_quarantine.py` and `tests/network/test_abandoned_records.py`.
- **Cost:** a start hashes the quarantined files without a replacement, at most 100.
