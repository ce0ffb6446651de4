# KO3: `site add` voided the cursors that `site reissue --keep-cursors` had kept

- **Found by** a model tester, on real processes at `0fd341e`, from an open lead.
- **Symptom:** the operator mislaid the code of a reissue and ran `site add`, which exited 0. The rebuilt site delivered
  all 5 committed segments again, a rejected one too.
- **Cause:** a credential without a token counted as that of a site that had never joined, so a new invitation replaced
  the one that carried the trusted hashes.
- **Fix:** a hub refuses `site add` while the unused invitation keeps cursors, and names the right command.
- **Not chosen:** refusing unless `is_addition` is set. Invitations of earlier releases lack that field, so a repeated
  `site add` would have failed after an upgrade.
- **Test:** `tests/safety/test_site_reissue.py::test_site_add_does_not_replace_an_unused_join_code_that_keeps_cursors`.
- **Cost:** none.
