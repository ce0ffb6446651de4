# EO2: Two hubs discard their damaged catalogs at once

- **Found by:** a model tester, on real processes. A model wrote the partial fix. The bug is open.
- **Symptom:** the root page of `records` was damaged at both hubs. After `verify`, 0 of 9 saved segments were listed, a
  pruned ID got 404 instead of 410, and `status --check` exited 0. The segment files remained.
- **Cause:** a hub discards its whole catalog for one damaged page, and hubs that all recover become ready with empty
  catalogs. `verify` scrubbed all hubs at once.
- **Partial fix:** `verify` scrubs one hub at a time, only while it has seen no problem with any hub, and ends at the
  first scrub that fails.
- **Test:** `tests/network/test_catalog_scrub.py`; `tests/known_issues/test_two_damaged_catalogs.py` for the remainder.
- **Cost:** the scrub times add up. While a hub is down or lags, `verify` does not read catalog pages from the disk.

## Given up

The tester's case still fails with the partial fix: `verify` scrubbed only hub-1, but hub-2 discarded its catalog too,
presumably when hub-1's recovery made it read the damaged page. A restart of both hubs has the same effect without
`verify`. Salvaging the intact records of `damaged.db` was not tried.
