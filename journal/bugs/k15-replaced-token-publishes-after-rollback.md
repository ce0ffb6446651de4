# K15: A replaced agent token publishes at a rolled-back site

- **Found by:** a model, by reading the documents.
- **Symptom:** in the simulator, the offline site queued the segment, and uploaded it after its recovery.
- **Cause:** nothing recorded a publication's token.
- **Fix:** until its rollback check, a site stores the token hash of each publication. The recovery holds those whose
  token had been replaced. A discard before the check holds its segments, and deletes them only with a reissued token.
- **Test:**
  `tests/simulation/test_unchecked_site.py::test_publication_with_a_replaced_agent_token_is_not_uploaded_after_a_rollback`.
- **Cost:** one more commit for each such publication, and a new table. A site that restarted offline deletes queued
  segments only after `kit reissue`.
