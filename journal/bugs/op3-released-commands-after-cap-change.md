# A cap change broke the commands of 0.1.0

- **Found by:** A model tester.
- **Symptom:** Every admin command failed with "Invalid value 'CapConsent'".
- **Cause:** Those commands decode the list of settings as a closed union.
- **Fix:** Hubs omit the records of the limit from that list. No command uses them.
- **Test:** `tests/simulation/test_cap_consent.py::test_commands_receive_no_setting_type_of_the_limit`.
- **Cost:** None.
