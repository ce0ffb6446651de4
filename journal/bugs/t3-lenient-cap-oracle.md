# T3: the simulator's oracle accepted prunes without consent

- **Found by** model reviewers, by reading.
- **Cause:** it kept each hub's lowest cap ever. So a low cap stayed consented after a raise, an added hub counted as 0, and a
  refused request counted as consent. Its liveness check trusted the product's limit, and excused every full hub.
- **Fix:** each change without `--allow-shrink` protects what the network retained before it, and a prune is judged by the changes
  that its hub has applied. A protection falls only once all hubs know the changes, and only to what the earlier segments need.
  The liveness check computes the limit from the hubs' options, and does not excuse a hub that can move a replica.
- **Tests:** `tests/simulation/test_cap_oracle.py` removes the product's consent check, and expects a violation for each of the three
  cases. `test_oracle_rejects_the_double_prune_of_hubs_that_need_only_one_confirmation` in `test_cap_prunes.py` restores K3's rule.
- **Limit:** the oracle accepts a limit down to the size of the earlier segments less 2.5%, even if the caps give a lower one.
