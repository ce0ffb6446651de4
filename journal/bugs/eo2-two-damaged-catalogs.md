# EO2: Two hubs discard their damaged catalogs at once

- **Found by:** a model tester, on real processes. Models wrote the fixes.
- **Symptom:** the root page of `records` was damaged at both hubs. After `verify`, 0 of 9 saved segments were listed, a
  pruned ID got 404 instead of 410, and `status --check` exited 0. The segment files remained.
- **Cause:** a hub discarded its whole catalog for one damaged page, and ended its recovery once every member had
  answered, even if those had lost their catalogs too.
- **Failed attempt:** `verify` scrubbed one hub at a time. The second hub still discarded its catalog, presumably when the
  first one's recovery made it read the damaged page.
- **Fix:** see [catalog salvage](../catalog-salvage.md). The tester's script now lists 9 of 9, and the pruned ID gets 410.
- **Test:** `tests/network/test_catalog_salvage.py`.
- **Cost:** two marker files in `data/`, and two message fields with defaults. If no hub can read a record, or if a hub
  cannot tell what its catalog held while another hub recovers, the recovery waits for the operator. A full disk
  [frees `damaged.db`](hu11-full-hub-rebuild.md) only while no other hub is recovering. A wiped hub of an earlier release
  does not wait for a peer's salvage.
