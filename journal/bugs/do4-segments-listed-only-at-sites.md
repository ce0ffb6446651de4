# DO4: A confirmed recall leaves segments that only sites list

- **Found by:** a model tester, on real processes. A model wrote the fix.
- **Symptom:** two hubs saved 10 segments while the others were down, and were removed with `--abandon-last-copies`.
  Every step of the publisher's recall exited with 0, and another site still delivered all 10.
- **Cause:** sites keep adds that no remaining hub has, and `prune` selects from a hub's catalog.
- **Fix:** after such a removal, a site compares its vector with the hubs', and reports up to 256 live adds beyond
  theirs. A prune by selectors exits with 1 and names the matching IDs, or a site whose report is full. It does not
  select them, because only hubs may supply records.
- **Rejected:** a comparison of vectors at the hub. A site stays ahead after an import or a prune, so that check could
  never pass again.
- **Second fix:** a site that had been down or suspended since the removal, or ran an earlier release, had reported none.
  A report now names the removals that it accounts for. The prune exits with 1, and names each site whose report lacks one
  at every upgraded hub. That costs two more optional fields, and a recall cannot be confirmed while such a site is down.
- **Test:** `tests/network/test_abandoned_records.py` and `tests/simulation/test_abandoned_adds.py`.
- **Cost:** one optional report field and one new request. After such a removal, each report takes one more call to each
  hub.
