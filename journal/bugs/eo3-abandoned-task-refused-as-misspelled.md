# EO3: A recall refuses a task that only removed hubs and sites list

- **Found by:** a model tester, on real processes. A model wrote the fix.
- **Symptom:** `prune --task` exited 1 with "Check its spelling", named no ID and stored no selectors. A site delivered
  the segments, and `hub import` listed them again.
- **Cause:** the spelling check read only the hub's catalog, and preceded the check for abandoned segments.
- **Fix:** a name is also known if a site reports an abandoned segment with it, or if stored prune selectors have it.
  The latter lets the recall be confirmed after the prune by ID. A selection that matches only abandoned segments is no
  longer refused as empty, so it stores its selectors and names the IDs.
- **Test:** `test_recall_accepts_names_that_only_a_site_lists` in `tests/network/test_abandoned_records.py`.
- **Cost:** after an abandoning removal, an unlisted name or an empty selection takes a few more requests to each hub.
