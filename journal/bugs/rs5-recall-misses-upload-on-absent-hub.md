# RS5: A hub that was down during a recall lists an upload of the recalled site

- **Found by:** a model tester, on real processes at `ca3015c` and `91a5c58`.
- **Symptom:** a hub is killed with the only copy of an interrupted upload, and the site loses its disk. Every command
  of the recall exited with 0. The hub listed the segment when it returned.
- **Cause:** `check_unlisted_replicas` in `client/pruning.py` tolerates one absent hub, because it assumes that an
  unlisted upload is on two. The rebuilt site's `outbox discard` cannot name the ID either.
- **Fix:** `prune --site` asks every member for all its unlisted replicas of the site, not only those that a schema
  refuses, and exits with 1 unless all answer. It asks before it selects, or an upload that is listed in between would
  escape both. It waits up to 3 s for running uploads, and names the rest.
- **Test:** `tests/cli/test_unlisted_replicas.py::test_recall_fails_while_the_only_holder_of_an_unlisted_upload_is_down`.
- **Cost:** no recall is confirmed while a hub is down or not upgraded. What it finds is still pruned.
