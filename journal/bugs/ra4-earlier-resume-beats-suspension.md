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

## A kit that cannot store its versions

Such a command warned, and exited with 0. It still makes the change, but now confirms it only if all members but one answer,
and none has an overriding record. Two hubs store each confirmed change, so those members show it.
The test is `test_change_with_an_unwritable_version_directory_is_confirmed_only_if_all_hubs_but_one_answer`.

## Given up

Two copies of a kit that reach disjoint hubs share nothing but their clocks, and neither can tell that the other exists.
Only the same read-back after every command would order them. Every suspension would then exit with 1 while two hubs are down.
