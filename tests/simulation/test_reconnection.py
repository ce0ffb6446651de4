"""Pings to a silent hub."""

from replayhub.transport.messages.sync import Ping


def test_site_with_other_hubs_queues_few_pings_at_a_paused_hub(world, monkeypatch):
    paused_hub, ping_senders = world.hubs[2], []
    handle_request = paused_hub.node.handle_request

    def record_request(principal, request):
        if isinstance(request, Ping):
            ping_senders.append(principal.name)
        return handle_request(principal, request)

    monkeypatch.setattr(paused_hub.node, "handle_request", record_request)
    paused_hub.process.paused_until = world.loop.time() + 120
    world.advance_time(122)
    assert 0 < ping_senders.count(world.site.name) < 50
    assert world.site.node.links.get_link(paused_hub.name).is_up
