# OT4: `hub import` ignored the prunes of the disk

- **Found by:** a model tester.
- **Symptom:** six segments that only two removed hubs had pruned stayed listed, and every command exited with 0.
- **Cause:** prunes were consulted only for unlisted files.
- **First fix, incomplete:** the import named the listed ones and exited with 1. It ignored prunes of unlisted IDs, so
  those could be published again.
- **Fix:** before any upload, the import repeats every prune that the network lacks, with its reason. Like `prune`, it
  shows a preview and needs a confirmation or `--yes`; otherwise it names the IDs and exits with 1. Pruning without
  confirmation was rejected: nothing authenticates the disk, so that of a compromised hub could delete everything.
- **Test:** `tests/network/test_removal_safety.py::test_import_applies_an_abandoned_prune`.
- **Cost:** one lookup for each ID that the disk has pruned. Scripts need `--yes`.
