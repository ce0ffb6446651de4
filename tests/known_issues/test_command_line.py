"""Commands do what the manual says, or refuse with a reason."""

import click
import pytest

from replayhub.cli import listing, outbox


@pytest.mark.xfail(strict=True, raises=click.NoSuchOption, reason="K45: only prune has all selectors of a recall")
@pytest.mark.parametrize("command", [listing.command, outbox.command.commands["discard"]], ids=["list", "discard"])
def test_recall_commands_accept_the_selectors_of_the_runbook(command):
    arguments = ["--task", "liver", "--agent", "producer", "--since", "2025-01-01", "--until", "2025-02-01"]
    options, _, _ = command.make_parser(click.Context(command)).parse_args(arguments)
    assert len(options) >= 4
