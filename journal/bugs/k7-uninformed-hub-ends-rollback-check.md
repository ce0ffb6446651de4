# K7: An uninformed hub ends the rollback check

- **Found by:** a model, by reading the documents.
- **Symptom:** on real processes, a rolled-back site delivered 5 of 5 segments twice as unseen, and a rolled-back hub
  listed a pruned one.
- **Cause:** the answer of any one hub completed the check.
- **Fix:** a site asks all hubs but one, and a hub all others before it lists. Hubs copy states and relay inquiries; see
  [the design](../rollback-witnesses.md).
- **Test:** `tests/simulation/test_rollback_witnesses.py`.
- **Cost:** availability, and two new requests; see the design.
- **Given up:** a state that only one hub has seen, if that hub has reached no peer since and does not answer. The
  [proof](../rollback-witnesses.md#which-waits-are-necessary) shows why. A rolled-back hub then lists nothing, but still serves its old catalog and segments to sites.
