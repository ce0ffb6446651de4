# CN17: a typo in `listen` gave a traceback

- **Found by** a model tester, on real processes at 91a5c58.
- **Symptom:** `127..0.1:7400` ended in `UnicodeError`.
- **Cause:** `getaddrinfo` encodes the host as IDNA, and only `OSError` was caught.
- **Fix:** `parse_address` applies the same encoding, so the refusal names the file and the key.
- **Test:** `tests/cli/test_invalid_addresses.py::test_listen_address_with_an_empty_label_is_refused_with_its_file_and_key`.
- **Cost:** None.
