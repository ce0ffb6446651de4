# GO7: saved segments that only sites list passed every check

- **Found by** a model tester, on real processes at ca78697. A model wrote the fix.
- **Symptom:** two hubs saved 12 segments alone, and were lost with their disks. A site cached all 12, no hub had any, and
  `status --check`, `doctor` and `verify` exited with 0.
- **Cause:** only `prune` read the sites' reports of such adds ([DO4](do4-segments-listed-only-at-sites.md)).
- **Fix:** all three checks fail and name the IDs, with either kit. From the removal on, the site does not evict these segments,
  also after a restart. They return by `hub import`, or when the site publishes the pulled files.
- **Test:** `tests/simulation/test_abandoned_adds.py` and
  `tests/network/test_abandoned_records.py::test_checks_name_the_segments_that_only_a_site_lists`.
- **Cost:** two optional status fields and one row of `node_state`. The cache can exceed its size by these segments. Once a
  network has had such a removal, a site that reaches only lagging hubs also fails the checks until they catch up.

## Given up

No site uploads such a copy by itself. In one history the two hubs
saved a segment and were lost. In the other they also pruned it, or suspended its site for a recall, while the site was
offline. All remaining nodes have the same disks in both. An upload would spread recalled data to sites that never had it, and
no prune undoes a disclosure. `hub import` refuses for the same reason without the disk's catalog
([RH1](rh1-import-unreadable-catalog.md)). So the operator decides.

**Failed attempt:** the site uploaded its cached abandoned segments every 30 s. `test_cached_copy_returns_to_the_hubs` passed. But in
a simulation of the second history, the remaining hubs then listed the pruned segment. Without the upload they did not.

Still open: a site that has no copy reports the segment as pending instead of lost, until it returns or is pruned. Before the
removal, a cache can evict it, as in DO3.
