# DO6: `prune --task` misses uploads that a schema refuses

- **Found by:** a model tester, on real processes. A model wrote the fix.
- **Symptom:** the prune and its confirmation exited with 0. After `schema remove`, the uploads were listed and
  delivered.
- **Cause:** only `--site` looked for unlisted replicas.
- **Fix:** with other selectors, except `--older-than`, each reachable hub reads the headers of its unlisted replicas.
  `prune` exits with 1 and names those that a schema refuses and whose task and agent match. Uploads that are merely
  unfinished count as queued, so only a recall by `--site` covers them.
- **Test:**
  `tests/cli/test_unlisted_replicas.py::test_prune_without_a_site_names_the_matching_uploads_that_a_schema_refuses`.
- **Cost:** one new request, which hubs of earlier releases do not answer. An unresponsive hub delays the prune by one
  probe timeout.
