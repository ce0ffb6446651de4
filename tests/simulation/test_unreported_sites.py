"""The checks and metrics name a site that sends no report."""

from types import SimpleNamespace

import pytest

from replayhub.client.health import collect_status
from replayhub.monitoring.status_metrics import generate_samples
from replayhub.transport.messages.status import MAX_REPORT_AGE_SECONDS, GetStatus


def list_problems(world, monkeypatch):
    hub_node = world.hubs[0].node
    statuses = {hub.name: world.call_node(hub, GetStatus()) for hub in world.hubs}
    client = SimpleNamespace(
        fetch_statuses=lambda: (statuses, {}), site_status=None, settings=hub_node.catalog.settings
    )
    monkeypatch.setattr("replayhub.client.health.time", SimpleNamespace(time=hub_node.environment.get_wall_time))
    return collect_status(client).problems


@pytest.mark.parametrize("wait_seconds", [MAX_REPORT_AGE_SECONDS + 60, 5])
def test_status_names_a_site_that_cannot_finish_its_recovery(world, monkeypatch, wait_seconds):
    site, hub_node = world.site, world.hubs[0].node
    world.reissue_site_token()
    world.partition_machines([site, world.hubs[0]])
    site.replace_disk()
    site.start()
    world.advance_time(wait_seconds)
    assert site.name in " ".join(list_problems(world, monkeypatch))
    samples = generate_samples(world.call_node(world.hubs[0], GetStatus()), hub_node.environment.get_wall_time())
    [age_seconds] = [sample.value for sample in samples if sample.name == "report_age_seconds"]
    assert age_seconds >= wait_seconds


def test_status_names_a_site_that_is_reissued_right_after_its_registration(world, monkeypatch):
    world.run_coroutine(world.wait_until(world.hubs[0].node.reports.list_sites))
    monkeypatch.setattr("replayhub.client.health.FIRST_REPORT_SECONDS", 3600)
    world.site.crash()
    world.reissue_site_token()
    assert "site-0 has sent no valid report" in " ".join(list_problems(world, monkeypatch))
