# An earlier resumption beat a later suspension

- **Found by:** A model tester.
- **Symptom:** `site resume` at two hubs, then `site suspend` at two others: both succeeded, and the site stayed active.
- **Cause:** The operator's clock was ahead for the first command. Or the second selected a hub of an earlier release,
  which ignores the requested version.
- **Fix:** Commands store the last version of each key beside the kit, and prefer upgraded hubs. At an earlier release
  they make the change, but confirm it only if every member answers and none has an overriding record. See
  [the design](../setting-order.md).
- **Test:** `tests/security/test_command_order.py`.
- **Cost:** A directory beside the admin kit, and a status field. While no upgraded hub is ready, a paused hub delays
  commands by 5 s for each probe, and with a hub down these changes exit with 1.
