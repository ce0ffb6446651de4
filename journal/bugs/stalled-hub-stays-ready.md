# Stalled hub: it answered from an outdated catalog

- **Found by** a model tester, once, on real processes.
- **Symptom:** 70 s after its disk stalled, a hub was ready, omitted saved segments and served a pruned one.
- **Cause:** readiness ended with the start. Reads need no commit, so they went on. A full catalog disk had the same effect.
- **Fix:** a hub is not ready while a catalog commit has waited for 30 s, or every merge has failed for lack of space for
  30 s. Its peers can still read its replicas. A stalled segment or cache disk changes no listing, and does not count.
- **Failed attempt:** reading the clock inside `is_ready`, which is also called outside the event loop.
- **Test:** `tests/simulation/test_stalled_catalog.py`. It was not repeated on real processes.
- **Cost:** a site that reaches only a stalled hub cannot download; a [full one](full-catalog-disk-stops-reads.md) serves it.
  `status` calls the hub `starting`, because earlier commands
  know no other state. A short outage of the peers during a full disk restarts the 30 s.
