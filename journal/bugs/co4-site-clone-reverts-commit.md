# CO4: a site's clone made the original lose a commit

- **Found by** a model tester, on real processes at `91a5c58`.
- **Symptom:** a copy of a site ran for 3 s. An agent then committed 20 segments at the original, and got all of them
  again at its next start.
- **Cause:** the original recovered, and adopted the older cursor of the clone's report.
- **Fix:** a cursor counts the changes of its commit. A recovery keeps the local commit if its count is higher and the
  disk knows the reported session. A plain union would undo a `rewind`.
- **Test:** `tests/safety/test_site_rebuild.py::test_commit_at_a_site_outlasts_the_report_of_its_stopped_clone`.
- **Cost:** see RS1.
- **Second fix:** a mere open at the clone made the reported session unknown. A cursor now names the session that last
  changed or loaded it, and the local commit also stays if the disk knows that one. See
  `tests/safety/test_fenced_agents.py::test_commit_at_a_site_outlasts_an_open_at_its_clone`.

## Given up

A commit or load at the clone. Two processes have then used one name, and the site cannot keep both cursors. The reports
are those of a site that moved to the copy, and whose old disk was started again. There the copy's cursor is the right one,
and it belongs to the latest open, as R17 requires. These were compared by reasoning:

| Option | Result |
|---|---|
| Keep the local cursor, or the union | After such a move, an agent that rewound at the copy skips segments. |
| Keep the intersection | It loses the commits of both processes instead of one. |

A model then coded the union, for a local revision that is not lower. The expected failure passed. But the same steps are also
a move to the copy, whose learner has learned 1 of 2 segments while the old process was left running. After its restart, that
learner pulled nothing, so it skipped a segment (P3). No fix can satisfy both readings of one history.

`tests/known_issues/test_fenced_agents.py` has the case.
