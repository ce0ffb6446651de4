# AC9: under umask 002, the agents' group could replace a site's files

- **Found by** a model tester, on real processes at 91a5c58.
- **Symptom:** A member of the group renamed `agent-token.hash`, `site.toml` and a directory of the outbox.
- **Cause:** The node's directory, `segments/` and `cache/` were created with the default mode.
- **Fix:** They and the directory of `init` are created with at most 0755. Existing directories keep their mode, because one
  may be a mount point that belongs to another user.
- **Test:** `tests/security/test_umask.py`.
- **Cost:** A node that was created under such a umask needs one `chmod`.
