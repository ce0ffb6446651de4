# DH2: a restored hub refused to start with the cap in force

- **Found by** a model tester, on real processes at 9e916e8.
- **Symptom:** After a prune, lower caps and a restore of `data/`, the hub asked for `--allow-shrink`.
- **Cause:** The check at the start used the backup's caps and segments.
- **Fix:** A recovering hub skips that check. It only informs the operator; the recorded limit protects the segments.
- **Test:** `tests/simulation/test_cap_consent.py::test_recovering_hub_does_not_check_its_cap_against_its_outdated_catalog`.
- **Cost:** A restored hub with too low a cap starts, and `status` names it.
- **After a snapshot rollback,** which only the peers detect, the check still refused. Before it refuses, a hub now asks its peers
  for their status, and starts if its cap keeps the limit of any of them. A refusal can thus take 3 s. While no peer answers,
  the hub cannot tell this from a mistaken cap, and still refuses. Test: `test_rolled_back_hub_accepts_the_cap_in_force`.
