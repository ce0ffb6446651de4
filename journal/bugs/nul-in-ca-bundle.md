# A NUL in `ca_bundle` gave a traceback

- **Found by** a model tester.
- **Cause:** opening such a path raises `ValueError`, which `read_text` did not translate.
- **Fix:** it raises `ConfigurationError`, for every configured path that it reads.
- **Test:** `test_ca_bundle_with_a_nul_character_is_refused` in `tests/deployment/test_proxies.py`.
- **Cost:** none.
