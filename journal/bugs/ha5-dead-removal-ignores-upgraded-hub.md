# HA5: `hub remove --dead` ignored a ready, upgraded hub

- **Found by** a model tester, on real processes.
- **Symptom:** with one survivor of each release, `--assume-no-rollback` was refused with advice to abandon last copies.
- **Cause:** the upgraded hub awaited the dead one, so it ranked below the hub of the earlier release.
- **Fix:** a removal that needs the check for last copies goes to the best-ranked hub that is ready and upgraded.
- **Test:** `tests/security/test_command_order.py::test_dead_removal_goes_to_an_upgraded_hub_that_awaits_the_dead_one`.
- **Cost:** none.
