# EF4: A join as root left an unreadable token if the old one was missing

- **Found by:** a model tester, on real processes. The fix for [K43](k43-join-as-root.md) was incomplete.
- **Symptom:** `token` belonged to root, with mode 0600, in the service user's directory.
- **Cause:** only the replaced file supplied the owner.
- **Fix:** without that file, the token gets the owner of the site's directory.
- **Test:** `tests/security/test_joining.py::test_join_as_root_leaves_the_token_readable_by_the_node`.
- **Cost:** none.
