"""The soak test's verdicts can fail."""

import pytest

from benchmarks.scale.network import VerificationError
from benchmarks.soak.controls import HostControls
from benchmarks.soak.figures import DESCRIPTORS, PULL, WAL_SIZE, Samples
from benchmarks.soak.load import Event
from benchmarks.soak.scenario import collect_delivered_ids


def list_failures(values, restarted_names=()):
    samples = Samples(start_time=0, duration_seconds=60)
    for second, value in enumerate(values):
        samples.add_values("hub-1", second, {DESCRIPTORS: value, WAL_SIZE: value})
    return samples.create_report(restarted_names)[1]


def test_warmup_and_spikes_are_flat():
    assert list_failures([*range(20), *[50] * 35, *[500] * 5]) == []


@pytest.mark.parametrize("values", [range(50, 110), [50] * 40], ids=["growth", "no late samples"])
def test_figure_is_not_flat(values):
    assert list_failures(values) == ["hub-1 WAL, MB", "hub-1 file descriptors"]


def test_only_files_of_restarted_node_are_judged():
    assert list_failures(range(60), restarted_names=["hub-1"]) == ["hub-1 WAL, MB"]


def test_rising_controls_neither_fail_a_run_nor_excuse_its_latency(tmp_path):
    samples, controls = Samples(start_time=0, duration_seconds=60), HostControls(tmp_path / "file").measure_values()
    for second in range(60):
        samples.add_values("host", second, dict.fromkeys([*controls, PULL], second))
    table, failures = samples.create_report(())
    assert sum(line.endswith("control") for line in table.splitlines()) == len(controls)
    assert failures == ["host pull p50, ms"]


def test_repeated_delivery_must_be_marked():
    assert collect_delivered_ids("agent-1", [Event("delivery", "a"), Event("redelivery", "a")]) == {"a"}
    with pytest.raises(VerificationError):
        collect_delivered_ids("agent-1", [Event("delivery", "a"), Event("delivery", "a")])
