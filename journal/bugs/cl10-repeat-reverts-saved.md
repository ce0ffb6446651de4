# CL10: publishing a saved segment again made it `queued`

- **Found by** a model tester, on real processes.
- **Symptom:** with one of two hubs down, repeats reverted receipts and filled the outbox.
- **Cause:** `enqueue` ignored the catalog, and receipts preferred the entry.
- **Fix:** a repeat of the site's own listed segment goes to the cache, unless no hub is reachable or one reports it as
  unavailable. Receipts prefer the catalog.
- **Test:** `tests/simulation/test_repeated_publications.py`.
- **Cost:** a repeat repairs a loss that the hubs have not found only once they do, and while it is cached.
