# K43: After `site join` as root, the node could not read its token

- **Found by:** a model reviewer of 0.1.0.
- **Symptom:** in an existing site's directory, the new `token` belonged to root, with mode 0600.
- **Cause:** the command renamed its pending token file over the old one.
- **Fix:** it writes `token` with the function that keeps a replaced file's owner, and then deletes the pending file.
- **Test:** `tests/security/test_joining.py::test_join_as_root_leaves_the_token_readable_by_the_node`, on real processes.
