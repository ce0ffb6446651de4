# K15: A replaced agent token publishes at a rolled-back site

- **Found by:** a model, by reading the documents.
- **Symptom:** in the simulator, the offline site queued the segment, and uploaded it after its recovery.
- **Cause:** nothing recorded a publication's token.
- **Fix:** until its rollback check, a site stores the token hash of each publication. The recovery holds those whose
  token had been replaced.
- **Test:**
  `tests/simulation/test_unchecked_site.py::test_publication_with_a_replaced_agent_token_is_not_uploaded_after_a_rollback`.
- **Cost:** one more commit for each such publication, and a new table.

## Given up

The replaced token can still discard queued segments before the check. One attempt only held them until then. It was
undone: an offline site cannot tell a rollback from a restart, so it refused the documented discard after every offline
restart, and `tests/safety/test_outbox.py` failed. The expected failure is in
`tests/known_issues/test_withdrawn_credentials.py`.

**Closed in 0.3.0** by [tickets and majority starts](../tickets.md), which replaced the code described here.
