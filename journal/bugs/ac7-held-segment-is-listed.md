# AC7: a hub listed an upload that the schema forbade

- **Found by** a model tester, on real processes at 91a5c58.
- **Symptom:** a segment with a forbidden column reached another site, while its own site showed it as held and queued.
- **Cause:** completing an interrupted upload skipped the schema check. A site rechecked held entries only after a new setting.
- **Fix:** the hub checks the schemas before that add, and otherwise keeps the replica unlisted. A site releases a held entry
  that hubs without the schema have listed, so its receipt becomes `saved`.
- **Tests:** `tests/simulation/test_attribution.py`: `test_interrupted_upload_is_listed_only_while_the_schemas_allow_it`,
  `test_held_segment_is_saved_once_hubs_without_the_schema_have_listed_it`.
- **Cost:** the hubs keep the unlisted bytes until the schema allows them or their ID is pruned.
