from replayhub.transport.messages.safety import RemoveAgent
from replayhub.transport.messages.status import GetStatus


def test_restore_keeps_agent_names_within_their_limit(world, monkeypatch):
    monkeypatch.setattr("replayhub.site.agents.sessions.MAX_AGENT_COUNT", 1)
    world.open_agent("removed")
    world.site.take_backup()
    world.call_node(world.site, RemoveAgent("removed"))
    world.open_agent("successor")
    world.rebuild_site(world.site.backup)
    assert [agent.name for agent in world.call_node(world.site, GetStatus()).agents] == ["successor"]
