# An earlier schema replaced a later one

- **Found by:** A model tester.
- **Symptom:** Two schemas were set while disjoint hubs were running. The one with the longer `--reason` won.
- **Cause:** Both got the same version, and the tie went to the larger encoding. Suspensions, the schema policy and `hub
  add` shared the fault.
- **Fix:** The version is a hybrid logical timestamp that the command sets. A hub refuses a request that a later one has
  overtaken. See [the design](../setting-order.md).
- **Test:** `tests/security/test_command_order.py` and `tests/simulation/test_change_order.py`.
- **Cost:** An optional request field. At disjoint hubs, the order depended on the operator's clock until
  [RA4](ra4-earlier-resume-beats-suspension.md).
