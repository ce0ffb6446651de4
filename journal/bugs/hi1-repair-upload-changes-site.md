# HI1: a repair upload listed another site's segment as its own

- **Found by** a model tester, on real processes at 91a5c58.
- **Symptom:** a site uploaded its cached copy of an unavailable segment to hubs that lacked the add. They listed it under
  that site, and `prune --site` for a site that had published nothing destroyed it.
- **Cause:** the copy was an ordinary upload, which a hub attributes to the sender. Selectors matched any add of a segment.
- **Fix:** a hub accepts an upload of the agent `replayhub-repair` only if it lists the segment, and takes site and agent from
  that add. Sites of 91a5c58 use the same name, so the rule covers them. Selectors ignore a stored repair add, or one of
  `unknown`, if the segment also has a publisher's add.
- **Tests:** `tests/simulation/test_attribution.py`: `test_repair_from_a_cache_keeps_the_publisher`,
  `test_repair_upload_of_an_unlisted_segment_is_refused`, `test_selectors_ignore_a_stored_add_that_no_publication_created`.
- **Cost:** the agent name is reserved. Repair from a site's cache waits for a hub that lists the segment and has a peer.
