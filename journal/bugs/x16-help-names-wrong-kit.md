# X16: the help offered either kit for every command

- **Found by** a model that compared the documents.
- **Symptom:** `--kit` named both files for commands that refuse one, and `prune` claimed to delete "everywhere".
- **Cause:** all commands shared one option.
- **Fix:** one option for each kind of kit. The help of `prune` names the copies that it does not reach.
- **Test:** `test_help_names_the_documented_kit` compares each command's help with the table in `docs/cli.md`.
