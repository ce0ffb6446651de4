import json

import pytest

from replayhub import AgentFencedError
from replayhub.transport.messages.replication import GetSiteReport
from tests.harness import publish_saved, pull_segments, run_cli, wait_until


def list_agent_names(kit):
    return [json.loads(line)["name"] for line in run_cli("agent", "list", "--json", "--kit", kit).stdout.splitlines()]


def test_removal_fences_the_process_and_keeps_what_was_handed(start_network):
    network = start_network(2, 1)
    site, kit = network.sites[0], network.get_agent_kit()
    writer, reader = network.open_agent("writer"), network.open_agent("reader")
    (handed_id,) = publish_saved(writer)
    pull_segments(reader, 1)
    reader.commit()
    state = reader.state_dict()
    wait_until(lambda: list_agent_names(network.admin_kit) == ["reader", "writer"])

    run_cli("agent", "remove", "reader", "--kit", kit, expected_exit_code=1)
    run_cli("agent", "remove", "reader", "--kit", kit, input_text="y\n")
    for hub in network.hubs:  # Retention reads these reports.
        channel = network.create_site_channel(site, hub)
        wait_until(lambda channel=channel: channel.call(GetSiteReport()) is not None)
        wait_until(lambda channel=channel: list(channel.call(GetSiteReport()).committed_cursors) == ["writer"])
    site.restart()
    for operation in (reader.commit, lambda: list(reader.pull()), lambda: reader.load_state_dict(state)):
        with pytest.raises(AgentFencedError, match="reader was removed"):
            operation()
    assert list_agent_names(kit) == list_agent_names(network.admin_kit) == ["writer"]
    assert "no agent reader" in run_cli("agent", "remove", "reader", "-y", "--kit", kit, expected_exit_code=1).stderr

    (new_id,) = publish_saved(writer)
    segments = pull_segments(network.open_agent("reader"), 2)
    assert {segment.id: segment.redelivered for segment in segments} == {handed_id: True, new_id: False}


def test_removal_and_token_replacement_say_whether_they_are_confirmed(start_network):
    network = start_network(2, 1)
    options = "--kit", network.get_agent_kit(), "--yes"
    network.open_agent("first")
    network.open_agent("second")
    assert json.loads(run_cli("agent", "remove", "first", *options, "--json").stdout)["is_confirmed"]
    assert json.loads(run_cli("kit", "reissue", *options, "--json").stdout)["is_confirmed"]
    network.hubs[1].kill()
    assert "in effect, not confirmed" in run_cli("agent", "remove", "second", *options).stdout
    assert "in effect, not confirmed" in run_cli("kit", "reissue", *options).stdout
