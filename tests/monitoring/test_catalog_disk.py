"""The checks notice a full catalog disk when the segments are on another file system."""

from replayhub.client import diagnosis, health
from replayhub.monitoring.status_metrics import generate_samples
from replayhub.transport.messages.status import GetStatus
from tests.harness.scripted_world import run_script


def test_full_catalog_disk_fails_the_checks(monkeypatch):
    async def fetch_statuses(world):
        return [await world.create_channel(machine).call(GetStatus()) for machine in (world.hubs[0], world.sites[0])]

    monkeypatch.setattr("tests.simulation.machine.FREE_BYTES", 1000)
    for status in run_script(fetch_statuses):
        assert status.free_bytes > health.MIN_FREE_BYTES
        assert diagnosis._check_disk(status).level == "error"
        assert "for its catalog" in next(health.find_disk_problems(status))
        assert ("catalog_free_bytes", 1000) in [sample[:2] for sample in generate_samples(status, 0)]
