import pytest

from replayhub.monitoring.status_metrics import generate_samples
from replayhub.site.reports.reporter import IDLE_INTERVAL_SECONDS
from replayhub.transport.messages.status import GetStatus
from tests.harness import create_arrays


@pytest.mark.parametrize("offset_seconds", [-7200, 7200])
def test_outbox_age_at_a_hub_does_not_depend_on_the_site_clock(world, monkeypatch, offset_seconds):
    hub, world.site.clock_offset = world.hubs[0], offset_seconds
    monkeypatch.setattr(world.site.node.egress, "may_upload_to", lambda _link: False)
    world.open_agent().publish(create_arrays(), "liver")
    world.advance_time(queued_seconds := IDLE_INTERVAL_SECONDS + 10)
    samples = generate_samples(world.call_node(hub, GetStatus()), hub.node.environment.get_wall_time())
    [age_seconds] = [sample.value for sample in samples if sample.name == "outbox_age_seconds"]
    assert 10 <= age_seconds <= queued_seconds + 1
