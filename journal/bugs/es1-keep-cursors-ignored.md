# ES1: `--keep-cursors` through a hub of `91a5c58` voided the cursors

- **Found by** a model tester, on real processes at `59b2c64`.
- **Symptom:** the command exited with 0, and 10 of 10 committed or rejected segments came again.
- **Cause:** the command did not check that the hub knows the field.
- **Fix:** it refuses, before any change, if a hub that answers is not upgraded.
- **Test:** `tests/security/test_command_order.py::test_reissue_that_may_void_the_cursors_refuses_to_keep_them`.
- **Cost:** a site that is lost during an upgrade waits for the hubs' upgrade, or loses its cursors.
