# Weakened tests: which were restored, and why the others stay

A model's reading of the history found tests that had been relaxed before 0.2.0. These are its items T8, T10 and T11.
Every restored assertion passes, so none became a known issue.

## Restored

| Item | Relaxation | Now |
|---|---|---|
| T8 | The import test checkpointed the log of the 0.1.0 fixture first. | `test_import_reads_the_catalog_of_a_removed_hub` reads the log as the killed hub left it. |
| T8 | It called only `_open_catalog_copy`. | `test_disk_of_a_killed_hub_of_the_first_release_is_imported` runs `hub import` on that disk. |
| T10 | No example had to keep the agent's own rows. | That of `docs/python-api.md` must. |
| T10 | 45 awaited saves under a cap became 45 publications. | The test awaits them with `flush`, and again checks that the hub lists fewer than 45. It does not wait for each receipt, because the cap may prune that segment first. |
| T10 | The mocked peer stopped before the hub's restart. | It keeps syncing, and answers no rollback check. |
| T11 | The learning test trained four rounds instead of two. | Commit 1519114 had already restored two rounds. It bounds the errors of eight seeds instead of one. |

T8 also noted that a full temporary directory is reported as an unreadable catalog. That was not tested or changed here.

## Left as they are

- **The README's example (T10)** passes only pulled rows to its learner, and an agent does not pull its own segments.
  Expecting its own rows was wrong.
- **The count of mappings (T10)** is bounded by `RLIMIT_MEMLOCK` because the client copies a file that it cannot lock.
  Without that limit, the assertion is the original one.
- **One extra prune for each hub under a fault (T11).** Seeds 0, 1 and 2 now prune 94, 94 and 93 segments without a fault.
  A partition changes none of these counts, and a dead hub makes the last one 94. So a tolerance of zero fails by one segment.
  R10 bounds each prune by the excess over the limit, and does not promise equal totals for runs whose uploads arrive in
  another order. [Earlier runs](process-test-findings.md#does-a-fault-prune-more) differed in both directions, by up to 3.
  They precede the present cap rules, and three seeds are too few to choose a lower tolerance.
- **70% of the documented share (T11)** is a bound in the checker for real processes, where timing and random IDs decide
  what remains. A tighter one would depend on the machine's load. None was measured, so this check still misses a cap
  that prunes up to 30% too much.
- **No wait for a save at a full hub (T11).** R10 makes a full hub refuse uploads, so the wait demanded what the rules forbid.
  The scenarios still wait unless a reachable hub has space for fewer than two segments.
