# DC1: an interrupted `outbox discard` never printed the IDs to prune

- **Found by** a model tester, on real processes at 9e916e8.
- **Symptom:** After Ctrl-C, a timeout or the site's crash, the command printed "Discarded 0 segments.", although the file
  was deleted. Its repeat exited with 0, and another site got the segment from a hub that had received it.
- **Cause:** Only the response says that a prune is needed, and the command printed only answered batches.
- **Fix:** The command prints the selected IDs before any deletion, and the unconfirmed ones after a failure. A repeat with
  those IDs exits with 1 until they are pruned.
- **Test:** `tests/safety/test_outbox_commands.py::test_interrupted_discard_names_the_segments_that_it_may_have_deleted`.
- **Cost:** A discard by selectors writes every selected ID to standard error.

## A repeat with selectors

- **Symptom and cause:** It exited with 0, because the site did not store the need for a prune.
- **Fix:** Before a deletion, the site stores what selectors match in `unpruned_discards`. It removes the row once the
  discard is known to be final, or the segment is pruned or published again. `discard` selects from those rows too.
- **Test:** `test_repeat_of_an_interrupted_discard_fails_while_a_prune_is_needed`, in the same file.
- **Cost:** Two commits for each request, and optional protocol fields. An interrupted discard needs a prune even if it
  would have been final. A full database stores no row, since a discard must be able to free the disk.
