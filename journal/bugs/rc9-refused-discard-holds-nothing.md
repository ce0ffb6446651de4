# RC9: a recovering site held nothing if one `--task` of a discard was not queued

- **Found by** a model tester, on real processes.
- **Symptom:** the command exited with 1, and the site uploaded the whole selection.
- **Cause:** the spelling check came first, and needs a listing that a recovering site refuses.
- **Fix:** if the site cannot list, the check follows the discard. To wait for the check to time out would not do:
  a recovery that ends meanwhile starts the uploads.
- **Test:** `tests/safety/test_restored_site.py::test_recovering_site_holds_a_selection_with_a_task_that_it_cannot_check`.
- **Cost:** at such a site, a misspelled name is reported only after the other names have taken effect.
