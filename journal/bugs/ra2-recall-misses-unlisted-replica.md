# RA2: a recall ignored its site's unlisted replica

- **Found by** a model tester, on real processes, after the fix for AC7.
- **Symptom:** a site that had lost its disk was recalled with exit status 0. A later schema then listed its interrupted upload.
- **Cause:** selectors see only adds.
- **Fix:** `prune --site` exits with 1 and names such IDs. It does not select them, because it cannot apply its other selectors.
  It needs the answers of all hubs but one: the first fix ignored hubs that answered late.
- **Test:** `tests/cli/test_unlisted_replicas.py`.
