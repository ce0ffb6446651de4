# EH6: Beside a dead hub, restarted hubs list nothing

- **Found by:** a model tester, on real processes.
- **Symptom:** `list` and `prune --site` exited with 1, while `status` showed the hubs as ready and gave no cause.
- **Cause:** a hub lists only once all others have answered its rollback check.
- **Fix:** `status`, `hub wait`, `verify` and the refusals name the hub that cannot list, and the hubs that it awaits.
  `hub remove --dead` says whether a known last copy is at stake.
- **Given up:** listing. The hub may have run with the silent hub alone, and then been rolled back. That leaves no
  evidence on its disk or on any other hub, even after a clean stop. See [the design](../rollback-witnesses.md). Sites
  still list.
- **Test:** `tests/cli/test_monitoring.py::test_checks_name_a_hub_that_cannot_list_and_the_hub_that_it_awaits`, and an
  expected failure in `tests/known_issues/test_undetected_rollback.py`.
