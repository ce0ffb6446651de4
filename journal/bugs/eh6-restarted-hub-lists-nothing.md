# EH6: Beside a dead hub, restarted hubs list nothing

With [majority starts](../hub-starts.md), a hub of four or more lists. The rest remains.

- **Found by:** a model tester, on real processes.
- **Symptom:** `list` and `prune --site` exited with 1, while `status` showed the hubs as ready and gave no cause.
- **Cause:** a hub lists only once all others have answered its rollback check.
- **Fix:** `status`, `hub wait`, `verify` and the refusals name the hub that cannot list, and the hubs that it awaits.
  `hub remove --dead` says whether a known last copy is at stake. If none is, it asks for `--assume-no-rollback` instead
  of `--abandon-last-copies`. That flag waives only the dead hub's answer, and the removal counts as checked.
- **Given up:** listing. The hub may have run with the silent hub alone, and then been rolled back. That leaves no
  evidence on its disk or on any other hub, even after a clean stop. See [the proof](../rollback-witnesses.md#which-waits-are-necessary),
  which also covers drains and the recoveries of sites. Sites still list. A removal without any flag was rejected: it
  would reopen [the rolled-back survivor](rolled-back-survivor.md).
- **Cost:** one option, and one optional field in `RemoveHub`. If a drained hub restarts between its seal and its removal
  while another is dead, it is not ready, so that one's removal still needs `--abandon-last-copies`.
- **Test:** `tests/cli/test_monitoring.py::test_checks_name_a_hub_that_cannot_list_and_the_hub_that_it_awaits`, the
  tests of `assume_no_rollback` in `tests/simulation/test_unconfirmed_hubs.py`, and an expected failure in `tests/known_issues/test_undetected_rollback.py`.
