# NF1: a site listed a segment after it had answered 410 for it (open)

- **Found by** a model tester, once, in the [final check](../final-check-0.2.0.md) at `f340f03`.
- **Symptom:** a site answered a download with 410, and listed the segment 0.33 s later. A second after that it no longer did.
- **Cause:** the site had not applied the prune yet. Its download from a hub got 410, which `node/fetcher.py` passes on.
  The hubs still named the site as lagging, so P5 as worded held, but a client cannot tell the two kinds of 410 apart.
- **Fix:** none was tried. The site could wait for the prune's record before it answers.
- **Test:** `tests/known_issues/test_relayed_prune.py`, an expected failure. It delays the site's commits by 3 s.
