# DO3: A site evicts the last copy of a lost segment

- **Found by:** a model tester, on real processes. A model wrote the fix.
- **Symptom:** both replicas were lost, and the hubs refused the site's repair upload for a while. Later publications
  evicted the cached file.
- **Cause:** eviction treated every cached file as replaceable. A hub's cache had the same fault.
- **Fix:** a site exempts the segments that a hub lists as unavailable, and keeps exempting lost ones while that hub is
  unreachable. A hub exempts those of its missing replicas that no other hub is known to hold. A site stores the lost
  IDs that it has cached, because it forgot them at a restart and evicted them before it reached a hub.
- **Test:** `tests/simulation/test_last_cached_copy.py`.
- **Cost:** until the hubs store them or they are pruned, these files leave less space for downloads, and on a full disk
  for publications.

## Given up

A node can evict a copy before it learns of the loss. No bounded cache can avoid that: both replicas can be lost unnoticed,
or between a hub's confirmation and the eviction, and the node's state is then the same as without the loss. That takes two
simultaneous losses, which P2 excludes. `tests/known_issues/test_repair_faults.py` shows it.

**Failed attempt:** before each eviction, the site asked the hubs for the segment, and kept it unless one had it. That test
passed, but a variant that deleted both replicas just after the answer still lost the copy. A site that reached no hub could
evict nothing, so `test_site_keeps_its_copy_while_hubs_refuse_the_upload[True]` failed.
