# CN9: a hub's refusal of the site's token reached agents

- **Found by** a model tester, on real processes at 91a5c58.
- **Symptom:** During `site suspend` or `site reissue`, a read of an uncached segment raised `AuthenticationError` at once.
- **Cause:** The fetcher passed on the hub's error, which a client takes for a refusal of its own kit.
- **Fix:** It returns `UnavailableError`, which clients retry.
- **Test:** `tests/simulation/test_agent_requests.py::test_refusal_of_the_site_token_is_a_temporary_error_for_agents`.
- **Cost:** None.
