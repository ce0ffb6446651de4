"""Commands do what the manual says, or refuse with a reason."""

import click
import pytest

from replayhub.cli import listing, outbox
from tests.harness import wait_until


@pytest.mark.xfail(strict=True, raises=click.NoSuchOption, reason="K45: only prune has all selectors of a recall")
@pytest.mark.parametrize("command", [listing.command, outbox.command.commands["discard"]], ids=["list", "discard"])
def test_recall_commands_accept_the_selectors_of_the_runbook(command):
    arguments = ["--task", "liver", "--agent", "producer", "--since", "2025-01-01", "--until", "2025-02-01"]
    options, _, _ = command.make_parser(click.Context(command)).parse_args(arguments)
    assert len(options) >= 4


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K46: an unknown preferred_hub is ignored silently")
def test_unknown_preferred_hub_is_reported(create_network):
    network = create_network(2, 1, site_config={"preferred_hub": "misspelled"})
    site = network.sites[0]
    for node in network.nodes.values():
        node.start()
    wait_until(lambda: not site.is_running or not site.get_status().is_catching_up)
    assert "preferred_hub" in site.log_path.read_text()
