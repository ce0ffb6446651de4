# CL10: publishing a saved segment again makes it `queued` (open)

- **Found by** a model tester, on real processes.
- **Symptom:** with one of two hubs down, repeats revert receipts and fill the outbox.
- **Cause:** `enqueue` ignores the catalog, and a receipt names only a segment, so it has the latest publication's status.
- **Tried and undone:** 281d80a cached a repeat of a listed segment, and let receipts prefer the catalog. That confirmed
  segments without a replica and lost them (RC1, RC2), and failed on a full cache (RC7).
- **Why it stays open:** while no hub can save, a site cannot tell a redundant repeat from the only intact copy, so the
  repeat needs durable space. Keeping only earlier receipts `saved` needs receipts that name a publication.
- **Kept:** a repeat of a queued segment needs no space.
- **Test:** `tests/simulation/test_repeated_publications.py`, with expected failures.
