# A pickled `Receipt` contained the kit's token

- **Found by** a model tester, at 91a5c58.
- **Symptom:** A checkpoint with a receipt disclosed the agents' token.
- **Cause:** The receipt pickled its connection, which holds the kit.
- **Fix:** Like a `Reader`, it pickles the kit's absolute path, and reads the kit at its first request.
- **Test:** `tests/security/test_pickled_receipt.py`.
- **Cost:** `status` and `wait` of an unpickled receipt need the kit at that path. A receipt that an earlier release pickled
  keeps its token.
