# JH1: A power loss after a recovery starts a false salvage

- **Found by:** a model tester, on real processes and ext4 images. A model wrote the fix.
- **Symptom:** two hubs lost power 2 s after they had replaced their damaged catalogs. They reported "has only 60 of its 171
  commits" for an intact catalog, and waited for the operator.
- **Cause:** [HD1](hd1-two-damaged-logs.md)'s fix reads a higher count in `identity` as lost commits. A new catalog counts from
  1, and that file was never synced, so the power loss brought back the replaced catalog's count.
- **Fix:** before its first valid `marker`, a process lowers the count if it is too high, and syncs `identity`.
- **Not chosen:** always writing `identity` first. That invalidates a marker of version 1, so a kill during the upgrade would
  cause a recovery.
- **Test:** `test_power_loss_does_not_bring_back_the_count_of_a_replaced_database` in `tests/store/test_marker.py`.
- **Cost:** one fsync at a start, and up to one at a stop.
