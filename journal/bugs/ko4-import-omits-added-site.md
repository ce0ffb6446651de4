# KO4: `hub import` did not name a site that only the imported disk knew

- **Found by** a model tester, on real processes at `0fd341e`, from an open lead.
- **Symptom:** a site was added at two hubs that were then abandoned. Both imports exited 0, and `site list` lacked it.
- **Cause:** the comparison of settings iterated over the network's credentials only.
- **Fix:** the import names `site add NAME` for each site that only the disk has, unless it is revoked.
- **Test:** `tests/network/test_abandoned_records.py::test_import_fails_until_an_abandoned_site_is_added_again`.
- **Cost:** to get exit status 0 without that site, the operator adds it and revokes it.
