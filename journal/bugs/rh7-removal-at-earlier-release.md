# RH7: a hub of an earlier release checked a dead removal

- **Found by** a model tester, on real processes at d65e974.
- **Symptom:** During an upgrade, with one survivor wiped, `hub remove --dead` succeeded without the flag, and 10 of 10
  segments vanished.
- **Cause:** The command sent the request to the best hub, whatever its release.
- **Fix:** Without `--abandon-last-copies` it needs an upgraded hub. With an earlier release, `cancel-drain` sends the
  request and exits with 1, and `check-stop` is refused while another running hub is not ready. Commands of earlier
  releases cannot be fixed.
- **Test:** `tests/network/test_removal_during_upgrade.py`.
- **Cost:** These refusals, until the hubs are upgraded.
