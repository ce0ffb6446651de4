# LH1: Accepting a loss at one hub made another drop its readable records

- **Found by:** a model tester, on real processes. A model wrote the fix.
- **Symptom:** one hub lost its first page, and the other only the page of `streams`. After an acceptance at the first, both became
  ready and listed 0 of 9 saved segments. The other order kept all 9.
- **Cause:** a hub inferred its streams only after its own acceptance. A peer that has accepted a loss counts as intact, so the
  recovery ended before that.
- **Fix:** `read_streams` always falls back to the inferred streams, and counts all their records as in effect. So the hub merges them
  while it waits, and its recovery ends only with all of them or with its own acceptance. This needs no state that a restart could lose.
- **Test:** `tests/network/test_catalog_salvage.py::test_loss_that_a_peer_accepts_first_keeps_the_readable_records`.
- **Cost:** by reading, a hub without `streams` or `node_state` now waits for the operator despite intact peers if a record that
  only it had stored is unreadable too.
