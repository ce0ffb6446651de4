# K42: `init` accepted a host name that ends in a dot

- **Found by** a model that reviewed the documents and the source at 91a5c58.
- **Symptom:** TLS then failed, and a hub's address cannot change.
- **Cause:** The address check accepted dots anywhere.
- **Fix:** Inventories and address options refuse it.
- **Test:** `tests/cli/test_invalid_addresses.py::test_init_refuses_a_host_name_that_ends_in_a_dot`.
- **Cost:** None.
