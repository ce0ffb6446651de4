"""Each rejected collection policy has a counterexample, and compaction has none."""

from experiments.tombstones.__main__ import list_counterexamples


def test_only_compaction_survives_every_scenario():
    assert list_counterexamples("timer") == ["long_partition", "restored_backup", "old_outbox"]
    assert list_counterexamples("causal stability") == ["restored_backup", "old_outbox"]
    assert list_counterexamples("compaction") == []
