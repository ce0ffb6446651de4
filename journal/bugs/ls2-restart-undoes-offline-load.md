# LS2: a restart before the rollback check undoes an offline load

- **Found by** a model tester, on real processes.
- **Symptom:** 17 opens followed a snapshot. The site was rolled back and offline, a process loaded a checkpoint, and the site
  restarted before it reached a hub. After the recovery, the next process pulled 0 of 4 segments.
- **Cause:** as in [HA6](ha6-restart-forgets-open.md), the report cannot show whether the snapshot already had that load.
- **Test:** the expected failure in `tests/known_issues/test_fenced_agents.py`.

## Given up

A model coded this: if the disk has an unchecked load that no batch followed and no fenced process made, keep only the commits
that both cursors have. All four cases of `test_offline_load_from_before_a_snapshot_undoes_no_later_commit` then failed.

By reasoning, a narrower rule has the same fault. These histories leave the same disk and equivalent reports:

1. A snapshot is taken, 17 opens and a commit follow, the snapshot is started offline, S loads, and the site restarts.
2. S loads offline, a snapshot is taken, 17 opens and a commit follow, and the snapshot is started.

The load must win in the first, and the commit in the second, which it does today. A rule that skips nothing in the first
repeats committed segments in the second. To order them, reports must name the unchecked loads that they follow, which is a
protocol change.

**Closed in 0.3.0** by [tickets and majority starts](../tickets.md), which replaced the code described here.
