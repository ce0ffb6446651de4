# HD4: After an accepted loss, a rebuilt site repeats checkpointed segments

- **Found by:** a model tester, on real processes. A model wrote the fix.
- **Symptom:** 7 of 8 learned segments came again after the site's rebuild, although the agent loaded its checkpoint.
- **Cause:** the [salvage](../catalog-salvage.md) copies the adds after a lost one to a new stream, and cursors name the old dots.
- **Fix:** each copy records its `replaced_dot`, as an imported add does.
- **Test:** `tests/network/test_catalog_salvage.py::test_checkpoint_covers_the_adds_that_follow_an_accepted_loss`.
- **Cost:** one dot in each copied add. An add names only its latest predecessor.
