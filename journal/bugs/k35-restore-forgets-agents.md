# K35: a restore lost the agent of a segment, and brought a removed agent back

- **Found by** a model that read the documents and the journal.
- **Symptom:** carried-over segments were saved as `unknown`, and a removed agent was listed again.
- **Cause:** only the database named agents, and a recovery kept every cursor of its backup.
- **Fix:** the publication's record names the agent. A recovery removes agents that a later report names as removed.
  Inferring that from an agent's absence fenced one that a rebuilt site had never known (simulator seed 1017, with caps).
- **Test:** `tests/safety/test_discard_order.py::test_every_combination_of_backups`, `test_removed_agent_stays_removed_after_a_restore`.
- **Cost:** `agent remove` waits for the reachable hubs. A restore still undoes a removal that reached none,
  or that is not among the 1,000 that a report names.

## Open

`tests/known_issues/test_removed_agents.py` shows the removal that reached no hub. The restored disk and the hubs are then
the same as if there had been no removal, so only a command that fails without a hub could avoid it. That was not tried.
The limit of 1,000 has no expected failure.
