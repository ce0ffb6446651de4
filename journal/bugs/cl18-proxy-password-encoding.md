# CL18: commands sent a proxy password as Latin-1

- **Found by** a model tester, on real processes at 91a5c58.
- **Symptom:** A password that worked for nodes failed in `list`, or raised `UnicodeEncodeError`.
- **Cause:** The percent-encoded bytes were decoded as UTF-8, and urllib3 encoded them as Latin-1.
- **Fix:** They are decoded as Latin-1, so that they are sent unchanged.
- **Test:** `tests/transport/test_clients.py::test_proxy_url_without_a_scheme_is_http`.
- **Cost:** For a proxy that expects Latin-1, percent-encode those bytes.
