"""Pings to a silent hub."""

import pytest

from replayhub.transport.messages.sync import Ping


@pytest.mark.parametrize(("has_other_hubs", "pause_seconds", "ping_limit"), [(True, 120, 50), (False, 300, 120)])
def test_site_queues_few_pings_at_a_paused_hub(world, monkeypatch, has_other_hubs, pause_seconds, ping_limit):
    paused_hub, ping_senders = world.hubs[2], []
    handle_request = paused_hub.node.handle_request

    def record_request(principal, request):
        if isinstance(request, Ping):
            ping_senders.append(principal.name)
        return handle_request(principal, request)

    monkeypatch.setattr(paused_hub.node, "handle_request", record_request)
    if not has_other_hubs:
        world.partition_machines([world.site, paused_hub])
    paused_hub.process.paused_until = world.loop.time() + pause_seconds
    world.advance_time(pause_seconds + 2)
    assert 0 < ping_senders.count(world.site.name) < ping_limit
    assert world.site.node.links.get_link(paused_hub.name).is_up
