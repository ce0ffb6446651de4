# KC3: a pull yielded the agent's own segment from an earlier batch

- **Found by** a model tester, on real processes at `0fd341e`.
- **Symptom:** an agent left a pull early, and published content that was in the rest of that batch. Its next pull
  yielded it.
- **Cause:** the client keeps unyielded deliveries for the next pull, and only `reject` removed one.
- **Fix:** `publish` removes it too. It takes the session's lock only then, so a waiting pull delays no other publication.
- **Test:** `tests/learning/test_own_segments.py`.
- **Cost:** one dictionary lookup for each publication.
