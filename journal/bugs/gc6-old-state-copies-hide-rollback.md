# GC6: a rebuilt hub replaced current disk states with a returning peer's old ones

- **Found by** a model tester, on real processes.
- **Symptom:** a site restarted eight times while hub-3 was cut off. hub-2 was wiped, and read hub-1 and then hub-3.
  With hub-1 down, the site's rollback went undetected, and five committed segments came again as unseen.
- **Cause:** `restore_states` took each unknown copy as the newest, so hub-3's eight old copies evicted the current one.
- **Fix:** restored copies are ordered by their contents: superseded generations are evicted first, then the lowest
  commit counts.
- **Test:** `tests/simulation/test_disk_state_copies.py`.
- **Cost:** none in format or protocol.
